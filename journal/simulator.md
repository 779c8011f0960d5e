# The simulator

The promises fail in schedules that real processes seldom produce and never repeat. So the
production `Server`, `Engine` and `Admin` run under one scheduler, and a seed is a run.
[docs/simulation.md](../docs/simulation.md) says how to use it, and [bugs-found.md](bugs/bugs-found.md)
what it has found. The options below were weighed by argument; only the results were measured.

## Choices

- **A process for each seed**, not a thread. `RT_CHECK` aborts, and probes and the logger are global.
  With a fork, a crash or a hang costs one seed and names it.
- **Reading a clock takes time**, and sometimes up to a second. If time stood still within a turn, a
  lease checked at its start could never be stale at its end. The machine runs ahead of the
  scheduler, and what it sends leaves when true time has caught up.
- **Each seed takes a subset of the faults.** With all 25 at once the cluster would be down for most
  of the run, and a cluster that is down gives no wrong answers.
- **One casualty at a time, judged from inside.** A disk fault is over when the server's replicas
  have left recovery. Asking `status` instead would need a quiet cluster, which is rare among faults.
  Twice that ended too soon. The planner gave a replica to a server that was lost a moment before, and another member was then wiped (seed 2021146), so
  no casualty is now taken while a group names a lost server. And an old disk brought back a replica that had moved away, for which the operator
  then vouched with `--trust-disk` (2019349), so the fault now lasts until such replicas are gone too.
- **Two faults are aimed.** One builds the hard case of an old disk step by step. The other waits
  for a write to be in flight before it cuts the power: with cuts at random times, 1,500 seeds never
  tore the log's tail.
- **Old retry records come from short retention and from all clocks skipping ahead**, not from
  simulating ten idle minutes.
- **Bounds are drawn over orders of magnitude**, down to a 16 KiB cache and one entry applied a turn,
  so that a few hundred keys reach the paths that otherwise need gigabytes.

## Measured

At commit 5ac2975, with 20 jobs on a 32-core machine that was busy with other work: seeds 1 to 2,000
took 34 s, or 0.19 CPU-seconds a seed. They made 3,883,066 calls and 284,668 faults (forced moves and
single packets included) in 35,628 simulated seconds, and reached all 58 probes. Four failed, none
with a wrong answer; they are in [bugs-found.md](bugs/bugs-found.md), and have been fixed.

With the wider faults, at commit 1c7c961, 14 jobs on the same busy machine: seeds 1 to 32,000 all
passed, in 563 s, or 0.19 CPU-seconds a seed. They made 66,838,664 calls and 4,633,881 faults in
578,625 simulated seconds, and each 2,000 of them reached all 78 probes. Seed 32,506 then failed, by
staying down, and has been fixed.

**The long run,** at commit dd046a3: seeds 1 to 100,000 made 211,353,217 calls and 14,616,506 faults in 1,806,130
simulated seconds, and took 18 minutes on the same busy machine. Each 5,000 reached all 81 probes. None broke a
promise. One, seed 66,182, failed by being too slow after the faults; that is fixed, and it passes. Two earlier attempts
had found five failures at 72cdebc, and the torn batch at c9fa9a2. So no one commit has passed all 100,000.
After the last fix, at 7130b2e, the 40,000 new seeds from 100,001 all passed.

The first seed that broke a promise with each bug planted, a few commits before 5ac2975:

| Planted bug | Seed | Rule broken |
|---|---|---|
| Acknowledging before replication | 4 | scan |
| Skipping the sync | 14 | durability |
| Skipping the version check | 2 | linearizability |
| Dropping retry records in a move | 1 | at most once |
| Skipping a new sibling in a scan | 1 | scan |
| Ignoring a lease's end | 27 | minority side |
| Voting with an old disk | 16 | scan |

## What went wrong in the simulator itself

- The operator drained a server when only two would be left, having counted within its zone (seed 16).
- It answered every wait for a lost server with `--trust-disk`, also that of an unfounded group's
  empty replicas, which ignore the flag. Its restarts every three seconds kept the planner from ever
  giving the lost server up (seeds 527, 737, 851). It now vouches only for a replica that holds
  something, in a founded group.
- The fault that sets two clocks wild in different groups chose a new second server each time, and so
  could put two wild readings in one group (seed 2630). It now keeps to one.
- Two planted bugs were first "caught" by a cluster that stayed down. That shows nothing about the
  checker, so the script now accepts only a broken promise.
- One seed in a hundred gave two different runs. The median of the peers' clocks read the clock once
  for each entry of a hash table, and so could differ by a millisecond (seed 45). With `-vv` every
  packet logs the trace hash, so a diff of two logs ends at the first packet that differs.

## Commits

037b3de built the simulated world, 997ecbe the clusters and faults, 279cf54 the aimed power cut, and d574915 the wider
faults. 6658031 mended the run that differed.

## Large batches after the fixes

| Commit | New seeds | Failed | Causes |
|---|---|---|---|
| 6b6043b | 32,000 | 22 | Trimmed generations superseded a member; entries behind a snapshot's nodes; starved control messages; two losses at once; final calls beyond what a shrunken home admits |
| Just before ae3632c | 64,000 | 14 | Calls that thrashed for a place to wait; room charged for a value that was not returned; `verify` waiting for a copy; a replacement's clock taken for a client's |
| 7ca7719 | 51,200 | 3 | A purge that began again for each node; a full session's oldest write starved; a copy of a group that had shrunk |
| 7625d06 | 51,200 | 2 | The simulated operator took a member for demoted after a late acknowledgement had promoted it; and seed 5045370, whose refused fetches began again at the root |
| d2fc30e | 51,200 | 5 | A standing queue taken for overload; a fault of the simulated store that never stopped |

None was a lost write or a stale read. A batch of 2,000, as in CI, would have shown almost none of them.

[rare-seeds.md](measurements/rare-seeds.md) tells of the last five, and of those that followed. Each later batch was of 51,200 new seeds. Four were stopped early, to begin
again with the next change. A batch does not say how far it has got, so those are given in CPU time, of which a seed takes about a third of a second.

| First seed | Run on | How far | Failed |
|---|---|---|---|
| 8,000,000 | efa073e | Stopped after 5 minutes, with 16 jobs | 8001635: a standing queue again |
| 8,100,000 | efa073e with 8f5839e and d03b78a, the stricter last writes, and an operator that restarts no superseded server at all | Stopped after 4,370 CPU-seconds | None |
| 8,200,000 | d20926b with 8f5839e to 950949f | Stopped after 3,646 | 8208098: an outage that waited for the rate limit |
| 8,300,000 | The same with 5d54c0a | Stopped after 4,470 | None |
| 8,400,000 | The same with c58cffc | **All 51,200** | **None** |

The last made 120,916,942 calls and 8,689,923 faults in 961,530 simulated seconds, and reached all 181 probes. The operator restarted a superseded server 8 times in it.
It ran on d20926b with those six commits alone, and says nothing of the other changes since d20926b.

After mirrors, windows, the plan of moves and batched writes:

| Seeds | Run on | Failed |
|---|---|---|
| CI's, 1 to 4,096 | 19baa83 | None, but `--require-probes` did: [one bound was no longer reached](measurements/outside-check-3.md#the-random-runs) |
| 10,000 from 9,000,000 | 19baa83 | None |
| CI's again | e507d78 | None, and all 180 probes were reached |
| 11,000 from 9,010,000 | e507d78 | None |
| 15,360 from 10,000,000 | fcf477a | 10012910 |

In 10012910 a healthy cluster refused a read as overloaded for ten seconds. The seed had shrunk the bound on a peer's unread bytes to 3. That bound also counts what is
[being left to fill a packet](replaced/batching.md), so the wait had the next request refused, and the refusal then waited in its turn. A packet that has reached a bound now leaves at once.
The bound is 16 MiB outside the simulator. Any change alters a seed's schedule, so the evidence is the unit test, `APacketIsNotLeftToFillOnceItHasReachedABound`, more than the seed's passing.

Seed 3833 of CI's batch began to fail by d2fc30e, and there the test was wrong. A fault skipped the time by 810 s, with IDs kept for 600 s. Three of the last writes were dated
before their clients heard of it, got no answer to their first attempts, and rightly stayed *unknown*. The first correction made the last writes wait after every skip, and an
independent check refused it as less strict. So did another with the second, which counted skips that were already known. The third is the rule that the latter proposed:
they wait only while the skips that are not yet known add up to nine tenths of the retention time. A third check found that [wider than it need be](measurements/rare-seeds.md#the-last-writes-after-a-skip), and that wait is gone.

Seed 4031290 came to take 234 CPU-seconds under AddressSanitizer, and passed its limit of 300 on a crowded machine. Of its time, 44% went on purges of retry records, each of which starts again when a node is missing.
A purge asked ahead for the leaves with old records, but not for the siblings that they are merged with. Once a merge has lacked a sibling, it now asks for those too. The seed then takes 11 s without the sanitizer, against 26.
