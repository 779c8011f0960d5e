# Consensus

## The problem

A server belongs to about a dozen groups, most of them idle, and one may take 50,000 commands a second. Reads must
cost no round trip, a fail-over must take under a second, and one slow disk must not be felt. Debian 12's only Raft
has no leases and no shared log, so `src/raft` is our own: a state machine with no I/O. What it does about disks
that go back in time is in [old-disks.md](old-disks.md). This page is about the rest.

## Where it departs from the paper, and why that is safe

**An entry counts where it is synced, and only there.** The leader sends an entry in the turn in which it writes
it, and is one disk among three: two followers can commit without it. A follower answers a heartbeat at once,
because the reply reports only what is already synced. It may thereby speak in a term that is not on its disk yet.
That is harmless: a leader counts only entries of its own term, and those are written after the term. Only votes,
and requests for them, wait for the disk. (Since [spares](cold-servers.md#spares), a follower with a write in flight gives its disk 15 ms before it answers.)

**No probing state.** etcd's leader probes a follower one message at a time until the logs match. Here appends are
always pipelined, and a heartbeat is an empty append, so it exposes a loss or a wrong guess by being rejected. The
price is at most one window (2 MiB) sent in vain. Each entry stores a running total of bytes, so the window is a
subtraction and needs no queue. Only a rejection asks for a snapshot, so none is made for a dead member.

**One stamp does three jobs.** Each append carries the leader's clock, made to rise strictly, and replies echo the
latest. That times the lease, dates rejections (those from before the last rewind are ignored), and dates
acknowledgements (so are those from before a follower's restart).

**A vote that times out stays open** while the next pre-vote runs. Of two candidates that meet in one term, the one with
the better log, or else the higher ID, tries again after a heartbeat. At first both did, after a random pause, and
[slow servers stayed in step](bugs/bugs-found.md#two-slow-servers-split-the-vote-again-and-again).

## The lease

A follower that receives an append helps elect nobody, itself included, for 300 ms by its own clock. The leader's
lease ends 270 ms, by its own clock, after the *sending* of the latest append that a quorum has echoed. Any
election needs somebody from that quorum. So there is one lease at a time **as long as no member's monotonic clock
runs slower than 0.9 times another's**, and clocks keep counting through a pause. Only reads rest on this; the log
is safe under any clocks. The corners:

- A restarted replica has forgotten its promise, so it makes a fresh one as it starts.
- A leader that steps down early keeps to its own lease, since its caller may have passed it on.
- A transfer lets voters skip the wait, and the order to take over may arrive at any later time. So once it is sent
  the leader has no lease in that term. If nobody takes over it stands again, and being elected gives it a new one.
- A leader that has heard no quorum for 550 ms sends that order too, as it steps down. Its lease is long over. The order holds for
  one term and leads to the next, so however late it comes, it can depose nobody.
- A process that wakes more than a heartbeat late gives the others two heartbeats before it blames them, once.

## Measured

Three replicas in one thread, 100-byte commands, messages serialized and parsed, no disk or network; the CPU time
of all three together, in three runs on a busy machine.

| Load | Cost | Bytes to each follower and back |
|---|---|---|
| 50 commands a turn | 324 to 345 ns a command | 104 a command |
| 1 command a turn | 2.2 to 3.4 µs a command | 156 a command |
| Idle, 1,000 turns a second | 24 to 29 µs a second | |

Heartbeats fall on multiples of the interval, so all of a server's groups share one wake-up and one packet a peer.

`FailOver.TakesLessThanASecond` kills the leader 500 times on a simulated network with 1% loss and delays of up to
50 ms. Reads resumed after 428 ms at the median and 942 ms at worst. On that network a healthy leader never lost
its lease in two minutes.

`chaos_test.cc` runs 20 simulated seconds of every fault at once for each seed. 200,000 seeds passed, with 57 million
commands committed and 2.2 million leaders elected. Of its usual 300 seeds, 155 catch acknowledging before
replication, 64 ignoring the lease's end, and 63 voting with an old disk.

## Bugs that the tests found

**Slow disks never elected anybody.** With syncs of 900 ms, B won a pre-vote and waited for its own vote to reach
the disk. Meanwhile it granted C a pre-vote for the term after, and C then did the same for B, for ever. Now a replica
grants no pre-vote while its own term or vote is unsynced. Keeping old votes open had been meant to cover this case,
and was not enough.

A second bug, a revived membership, is in [old-disks.md](old-disks.md#the-bug-that-the-random-test-found).

## A wrong guess

The random test was expected to guard the fine rules too. Fourteen of them were then removed, one at a time, and its
300 seeds noticed three; not even the paper's figure 8 came up. The stories noticed seven more. The other four now have
stories of their own. Random faults find what nobody thought of, but a narrow race has to be written down.

## A vote that tied twice

When two candidates tie, the better one stands again after a heartbeat. On servers whose turns took 100 to 250 ms, the other's own time-out then often fell
within that second attempt, and tied it again. The worse candidate now puts its time-out off whenever it hears from its rival. Of 300 seeds of the story
`Crowd.NorDoesOneThatIsWaitingAtTheServersForAnElection`, five had a group without a leader after 1.5 s, and now two do. Those two were not traced.

## Commits

5e4ed2f built it. The stories are 6edfa04 and 9f22679, which also recorded the figures. Probing, and other Rafts, were
not measured against it.
