# H27: a home that loses large packets leads on, and its keys stay unserved

**Status: open.** No fix has been tried yet.

## How it showed

With one server losing every packet over 1,400 bytes for good, 3 of 400 seeds of `lasting-loss-of-large-packets` (140, 280 and 363, at a3a4132) ended with a key that could not be read a minute later. In each, that server still led a group, and the client had the `ship` policy.
In seed 140 `status` said that it could not get its log stored by a majority. In the other two `status` named no outage. In seed 363 the server also deleted a replica of one group every four seconds, which was not traced.

## Cause

By reading: its heartbeats are small and get through, so it keeps its lead, and nothing hands a group over because large appends or replies are lost. The three seeds were not traced further.

## Tests

`AHomeThatLosesLargePackets.GivesWayThoughItIsOnlyRead` is expected to fail. A large write succeeds within seconds, since [the `ship` policy goes around group 0](H24-ship-policy-and-a-cut-link.md). That kind of run is left out of `scripts/test` while this is open.

## Known issue

A server whose large packets are lost, as with a wrong MTU, may go on leading its groups, and their keys can then be refused for as long as the fault lasts, above all to clients with the `ship` policy. No data is lost, but `status` does not always show it. Stop that server, or mend its network.
