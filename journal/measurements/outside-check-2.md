# The check from outside, after the defects of 72a7bf6 were fixed

We recorded 3.4 million calls by real clients, and 1.8 million by the benchmark, through 382 faults on three and seven real servers.
No answer was wrong, and no acknowledged write was missing at the end. Two promises were broken, both after two clocks had been a day ahead.
`status` said `healthy` while those clocks were wrong and every rightly dated request ID was turned away.
If that came soon after an upgrade, old clients could not write even after `reset-time`, and `status` still said `healthy`.
That was at 1ff7d9f, and two longer runs checked 6b4aa4e and 14d8913. Later checks passed; [the latest](#the-check-at-19baa83-with-mirrors-relays-and-feature-level-2) covers mirrors and relays.

## What was checked

The check was written from the documents, by somebody who wrote none of the code. It covers the seven promises, forked clients, a restart while another
member is dead, a replaced machine that wakes, clock jumps, repair, the rolling upgrade with a roll-back, and what `status` says. Each machine was a network namespace.
Every record was judged by rules of the check's own, and then by `roamtree-check`.

The library made 2,878,725 calls, its forked children 101,072, the gateways 342,481 and the command 30,933. Among them were 208,488 scans, 99,215 holds, 341,173 calls under
request IDs that all processes shared, and 345,176 acknowledged keys that were written once. `status` was asked 7,384 times. In 422 of those, a probed key had gone
unserved for over 2.5 s, and it never said `healthy`. The probes use a new client and its own IDs, so they saw neither finding.

| Fault | Times |
|---|---|
| A server, all servers or a gateway killed or stopped | 56 |
| Pauses | 27 |
| One dead, and another restarted on its own, an old or an empty disk | 42 |
| A disk wiped or rolled back | 42 |
| Flipped bytes in stores and logs | 37 |
| Hung or failing disks | 41 |
| Cut links, isolation, lost large packets | 56 |
| A replaced machine that wakes | 27 |
| Clock jumps; a wrong time and a reset | 27; 9 |
| Several at once; a server lost until it is replaced; a rolling upgrade | 12; 3; 3 |

The check can fail. It caught all 96 errors that were planted in its records. Against the servers of 72a7bf6, one replaced machine that woke gave 1,309 reads that
missed an acknowledged write, and 180 stale ones.

## Findings

1. Restart two of three servers with their clocks a day ahead. A fresh request ID is "too old", and `status` says `healthy`, with no note. The documents say that `time_ahead` is always found.
2. Do the same within ten minutes of an upgrade, correct the clocks, and run `reset-time`. For the 90 s that we watched, old clients' writes were refused, fresh IDs were "too old", and `status` said `healthy`.
   The likely cause is that dates up to ten minutes *after* the upgrade count as used, and that the diagnosis does not look at barred dates.

The first trial reported wrong answers that were the check's own: its scans met the probes' keys, and the benchmark's scans met the check's keys. Both were kept apart after that.

## The known defects, at 14d8913

Both forked children's writes are there. An ended hold was gone in eight tries of eight. The machine that wakes refuses, and the seat is sold once. A three-second jump
ends none of twelve holds. The flood costs 0.2 s and a peak of 93 MiB. The writer that never acknowledges sent 801,000 inserts in 90 s, left each server under 170 MiB, and lost no key.
The read that must not join an earlier fetch passes, and has a story of its own.

## Not covered

Power cuts that lose unsynced writes, `rescue` and salvage, `drain`, backups, long copies, cloned client machines, drifting monotonic clocks, TLS under faults, the gateway's
cursors and pipelining, metrics, IDs at their ten-minute limit, that a server with a hung disk is replaced, and that no call fails in a rolling restart. `status` was not judged while large packets were being lost.

## The check repeated, at 7ca7719

We repeated the check, unchanged, on the programs of 7ca7719: three servers, seven servers, and an upgrade from 72a7bf6.
It recorded 1,384,144 calls by real clients, and 664,028 by the benchmark, through 148 faults. **It passed.**
No answer was wrong, and no acknowledged write was missing. `status` was asked 2,732 times, 148 of them while a probed key was unserved, and in those it never said `healthy`.
The check caught all 32 errors that were planted in its records. The known defects and both findings above no longer show. Later commits were not checked.

### Fault tests that were changed

Each was read by somebody who had not made the change.

| Change | Was the test wrong? | Is the new one as strict? |
|---|---|---|
| c61e552: how many final calls are open at once | Yes. It sent hundreds at once to a home that was set to admit one | For each call, yes: one try and ten seconds. But runs that shrink a bound on admission, over a third, lose some or all of the final burst |
| 59d8d0e: when a casualty's time ends | Yes. It overlapped two losses, which no promise covers | Yes. Only the faults changed, and two new tests pin them |
| 8ac18bf, 0811e36: a replacement's clock | Yes. It was taken for a client's | Yes. It is now treated as any other server's |
| a52d278: the last writes wait for a skip of the time | Yes. *Unknown* is allowed across such a skip | Yes. The wait is 3.5 s at most, and the calls and their limits are the same |
| 8a8de93: `WhatWasRunBeforeTheUpgradeIsNotRunAgain` | Yes. It used one session ID for two keys, so the second write never ran | Stricter. It fails if the dates of either sessions or callers' IDs are ignored |
| 5471738, 8a8de93: the last wait for health excuses `RETRY_RECORDS_FULL` and `DATE_BARRED` | Yes. Both may rightly outlast the wait | As strict as at 72a7bf6, which had neither, and every key must still take a write. But they are excused in every run, and every such wait ignores `refusing_own_date`. So only stories can find a date that is barred needlessly |
| 58dc5f7: the chaos test's short queues | No | Stricter. It adds a run and removes none |
| a712510: `--clock-jump-wait 0` in `test_holds_under_load_while_homes_fail` | It had become too easy, since the server hid the jump | Yes. The flag restores the fault |
| b693fb7: `OldDisk.ABestLogThatWasNeverSynced...` | Yes. Its setting can no longer arise in that order | Yes. It fails if the target of a recovery is never lowered |
| b693fb7: `Demotion.EndsWithinThreeBeats...` | Yes. It compared a new field whose value is random | Yes. Every earlier field and the time limit are the same |
| ec4f0de: the simulated operator restarts a superseded server | Only for the waits that guarantees.md lists | **No.** It acts in any run, whatever the cause. See finding 1 |
| f8e9c8b: `verify` leaves out replicas that are being copied | The program was wrong, and the test was not changed | Nearly. `verify` says how many it left out. A copy that begins after the simulator's wait for health, and never ends, no longer fails the run |

### Can a write run twice across the upgrade?

We found no way. A random test of three groups mixed upgrades, moves in stages, purges, resets, unequal retention times and both kinds of ID. In 6,000 seeds it made
1,180,130 retries, 44,481 resets and 6,197 moves from level 0 to level 1, and nothing ran twice. It did find second runs when any one of four lines of the rule was removed.
A real cluster with 6.7 MB of retry records in one group, and a cache of 1 MiB, finished its upgrade, and did not run a retried write again.

### Findings

1. The operator's restart hides a wait that the documents do not list. It acted in 2 of 2,950 new seeds, and both fail without it. Seed 7000333 has no second machine.
   A server that is being drained, and has never restarted, is superseded by the floor of generations while another member recovers from a damaged log. Two groups then have no leader until it is restarted.
   That seed keeps the generations of no former members, and passes with the usual 32, so real clusters may never meet it. No answer was wrong.
   The operator should act only in the cases that are documented.
2. In the other seed, 7002773, a replaced machine wakes while a group is being founded. `status` says only `Still starting: group 5`, and does not advise the restart that ends the wait.
3. The line of `GroupTime::import_from` that bars the purged dates of a slice from level 0 is right, but `GroupTimeTest.*` passes without it. Without it, writes ran twice in 32 of 500 seeds of the random test.

Since then, cc6647b has fixed the wait of finding 1, and finding 3 has its test. The simulated operator has been [narrowed](rare-seeds.md#the-simulated-operator), and finding 2 is fixed.

## The check at d2fc30e

It passed, with 1,325,016 client calls, 670,572 calls of the benchmark and 138 faults, and it caught all 32 errors that were planted in its records. The reproductions of the
first defects were not run again. `status` gave the cause of 33 reports of an outage as `unexplained`. The erasing of a torn block in crash-test.md came after this check.

The operator's change in d9ef214 was accepted, since the test was wrong. It is nearly as strict: its excuse has no limit in time, so it also covers a dead member that is
promoted after 5 s. That is open.

## The check at 19baa83, with mirrors, relays and feature level 2

**It passed,** with 1,892,597 client calls, 678,378 recorded calls of the benchmark, and 128 faults in seven minutes on each of the three clusters. No answer was wrong, and no
acknowledged write was missing. `status` was asked 2,256 times, 108 of them while a probed key was unserved, and in those it never said `healthy`. The check caught all 32 errors that were
planted in its records, and none of the earlier defects shows. Other jobs kept the load of the 32 cores between 80 and 110, yet no wait for `healthy` took over 8 s.
A further three minutes on seven servers of 13f61e1 passed too, with 440,657 calls and 27 faults.

Every earlier rule, fault and limit was kept. These were added, by somebody who wrote none of the code:

- Clients that read a shifting hot register and hold in overlapping bursts, so that reads arrive while a mirror's check is out.
- Three clients whose library always asks for a relay, so that the check does not depend on prices. The servers are unchanged.
- A surge of reads around the hot keys, so that ranges move. The three servers now run with `--lend-above 0.03`, as the seven did. The upgraded cluster keeps the default, and must reach level 2.
- The Python package, blocking and with `asyncio`, which made 48,254 of the calls.
- Two faults. In one, the relay in use is cut off from the other servers, paused and killed. In the other, a server with a damaged log is killed five times as it starts.

The check now fails unless the counters show that the new paths were taken *during* faults:

| During faults | Three servers | Seven | Upgraded |
|---|---|---|---|
| Reads from clients' mirrors | 135,233 | 184,429 | 157,633 |
| Reads from relays' mirrors | 31,824 | 27,984 | 52,880 |
| Moves of ranges | 12 | 141 | 5 |

It can see a stale mirror. When reads were let ride on a check that had already left, 45 s of faults gave 618 reports of a stale value with that bug in the clients, and 85 with it in the relays.
`roamtree-check` rejected both records too.

One flaw breaks no promise, and is open. While two of a group's disks hang, `status` names `log_stalled`, but also lists that group's refused reads as `unexplained`, and advises looking for an overload.
We guess that those reads wait for the erasure of a hold.

Besides [what was not covered before](#not-covered), this did not judge the choice of relays by price, windows under overload, the bounds on the memory of mirrors and feeds, or Python across a fork.
The kills during a salvage were timed at random and lost no unsynced write, and the other members had the same entries, so they say little about the salvage itself.
