# Which of the admitted limits of security are bugs

The audit before this round of fixes listed every limit in [the page on security](../docs/security.md#what-is-not-covered). A limit is a bug if somebody can do more than their role allows, or can stop
or starve others who are told apart from them. Those were fixed. The rest are what the roles mean, and lifting them would be a new feature.

| Limit | Verdict |
|---|---|
| Nothing slowed guesses of a gateway's password | [Fixed](bugs/guesses-of-the-password.md) |
| Many links held other clients up | [Fixed](bugs/many-links-starve-other-clients.md), with [its sibling for memory](bugs/a-hoarder-costs-others-their-links.md) |
| A stranger could hold up the HTTP port, whose parser had no fuzzer | [Fixed](bugs/X6-a-stranger-fails-the-health-checks.md) |
| A failed set-up of TLS stopped the process | [Fixed](bugs/failed-tls-set-up-stops-the-process.md) |
| A wrong clock made no new link | [Fixed](bugs/certificates-during-a-jump.md) for a brief jump |
| A writer could fill the disks, or the table of sessions | [H9](bugs/H9-writes-fill-every-disk.md) and [H8](bugs/H8-sessions-fill-and-stop-all-writes.md) |
| With `--long-cursors`, phpredis ended its scan in silence | [Fixed](bugs/L7-phpredis-after-a-failed-scan.md) |
| Without credentials, anybody is a member | No bug. Such a server listens only on loopback, unless its operator says `--insecure` |
| Any server's certificate is trusted wholly, and host names are not compared | No bug. Raft does not tolerate a member that lies, so comparing names would not contain one: it could corrupt the groups that it leads, group 0 among them |
| There is no revocation, and a link outlives its certificate | No bug. A holder is shut out by [replacing the authority](../docs/security.md#rotation), whose restarts end every link, and `test_the_authority_is_replaced_while_the_cluster_serves` shows that it works. Ending links by the wall clock would turn a wrong clock, or a late renewal, into an outage of the whole cluster |
| A role is for all keys, and callers' request IDs are shared | No bug. Whoever may write can overwrite any key, which is more than they could do with another's ID |
| A flood from many addresses crowds out new links | Cannot be fixed here. Before a handshake, an address is all that tells callers apart, so such a flood looks like a crowd of honest clients. Links that are up are not affected. Keep the ports behind a firewall |
| A client can lie about its latencies, or overstate its demand by up to 64 times | No bug. Latencies are only shown. A false demand can [cause moves](one-plan.md), which change no answer, and which true load from that client would cause too |
