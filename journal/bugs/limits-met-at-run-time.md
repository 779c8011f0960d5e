# Slow disks and limits that a running server meets

**Decision.** A wait that spans a commit doubles each time that it fails, since no fixed time outlasts every disk.
A pool of threads has its first from the start, and does without more. A lack of threads, descriptors or memory exits with code 3, which systemd restarts.
When clients have all the links that they may, new links replace each other in a small reserve.
On a machine that probes for a smaller MTU, a link waits 5 s for that. None of these changes a format or a message.

| What a user saw | Cause | Test, which fails without the fix |
|---|---|---|
| With syncs of 2.5 s, one write that timed out locked its client out of the key | Each try at its cancellation lasted 2 s, and did not take the last one's answer | `AbandonedWrite.IsCancelledHoweverLongACommitTakes` |
| On the same disks, no backup could be made | Each stage of an instant lasted 4 s at most | `MarkStory.IsMadeThoughEachCommitTakesSeconds` |
| At a limit on tasks, servers exited with code 2, and stayed stopped | Threads started at their first use, and the exception was called bad input | `test_a_server_that_can_start_no_thread_…` |
| At `ulimit -f`, they died with no word | SIGXFSZ | `test_a_limit_on_the_size_of_files_…` |
| Idle clients made `status` call servers down | A link beyond the clients' share was closed, whoever's it was | `test_clients_that_hold_all_the_links_…` |
| Behind a tunnel that drops large packets, a value of 4 kB never came | Links were given up after 1.5 s, and Linux tries smaller packets after 3 s | `test_links_last_until_…` |

The second was found by running each command on such disks.

## Options

| Option | Why not |
|---|---|
| One long try at each cancellation | Eight run at a time, so a dead group's would hold up those of the others, also at a close. A try now holds its place for 2 s, however long it lasts |
| A longer patience for an instant | Writes wait for that long if its coordinator dies. Only the stage's time grows, for which no write waits |
| Start every thread at once | An idle server needs few of them, and the limit would then keep it from starting |
| Keep the reserve for operators | Without TLS nobody is known to be one until it has spoken |
| Give every link 5 s | A link would stay mute for longer after every cut, for the sake of few paths |
| Dial again with small segments after a link has died | A client cannot tell that from a server's restart, and the link would stay slow |

## What remains

- More busy clients than a server has links for keep replacing each other in the reserve, and could push out a `status` that is far away. One host's own bound on links has no reserve.
- With one thread left in a pool, a store on a hung disk holds up the others.
- `tcp_mtu_probing` was at first read only at a start, so turning it on did nothing for running servers. It is now read for each new link.
- With `tcp_mtu_probing` off, as it is by default, such a tunnel still passes no large value.
