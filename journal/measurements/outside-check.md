# A check from outside

Made on commit `01bb082`, from the documents and `--help` alone, with a recorder and a checker that
share no code with the project's. **No wrong answer and no lost write was found.** One history was too
hard for `roamtree-check`, and some faults cost far more time than the documents suggest: see
[what was found](#what-was-found), and [its causes](../bugs/bugs-found.md#by-the-check-from-outside). The check was [repeated on `c9fa9a2`](#the-second-check), with leases, relays and cuts by load,
[on `94d4928`](#the-third-check), with expiry, the gateway, TLS, clean stops and backups, and [a fourth time](#the-fourth-check), with all of that on one machine, and all but TLS on separate ones.
[The fifth](#the-fifth-check), on `5560605`, adds reads that relays answer, drains, damaged stores and a slow network; three of its runs were [repeated on `2ddf333`](#repeated-after-the-last-fix).

## How

Nine virtual machines of 2 cores held a server each, 2 ms apart. Two more, of 8 and 4 cores, held clients
and never crashed. 20 million keys loaded in 10.2 s (timed on a second, fresh cluster), and the servers then held
6.54 to 6.78 million each: at most 1.02 times the mean. `onsale` ran throughout at 40,000 a second with
`--sample 0.005`, which kept the servers 70 to 80% busy. Such machines are noisy; each time below is one sample.

Each client machine ran three recorders of 16 threads on the public library, one each for `adaptive`, `fetch` and
`ship`. They fought over 128 keys in 32 ranges, and took new ones every 8 s, leaving the old as witnesses.
Values were unique, and up to 16,384 bytes. They made every kind of call, scans both ways and of up to 4 MB
included. Six writes in ten had a request ID. *Another process* retried each of those that was unknown, and a quarter
of the answered ones, up to 40 s later. One call in 40 had a deadline of a few milliseconds, to provoke unknowns.

Each history was timed on one machine. The second machine also read the first one's keys, and those reads were
checked against the first's history, widened by 100 ms each way.

The checker is [Porcupine](https://github.com/anishathalye/porcupine) with a model written from the documents.
For the few dozen keys on which that gave up, a search by earliest deadline found an order, which was then replayed
against the model and real time. Both it and `roamtree-check` rejected each of seven planted errors: a stale read, a lost
write, rows out of order, a duplicate row, a retry with another answer, a refused write that took effect, and an answer
on the minority side.

| History | Calls | Done | No | Refused | Unknown |
|---|---|---|---|---|---|
| First machine | 955,068 | 586,030 | 342,769 | 10,807 | 15,462 |
| Second machine | 650,152 | 393,583 | 235,197 | 9,518 | 11,854 |

Besides: 954,275 reads by the second machine of the first's keys, and 2,787,735 recorded calls of the
benchmark's 28.4 million. 573,026 of its operations ended in errors, all around faults that took a majority away.

## The faults

Four runs on one cluster, of 12 minutes in all. The delay is that of the benchmark's slowest operation.

| Fault | Cost |
|---|---|
| Power cut to one machine (five times) | 0.6 to 0.8 s, no errors |
| Power cut to all (three times) | Normal again 9 to 14 s after the restart |
| The same, while a wiped server was being rebuilt | 22 s |
| The busiest home cut off silently, then switched off | Most of its keys answered within 0.65 s, all within **1.46 s**; no errors |
| It stayed dead | Repair began after 31 s, and took 4 s. On its return it was given its share again |
| A machine destroyed, and replaced by an empty one after 43 s | 1.4 s, no errors; it took its share in about 12 s |
| One-way cuts in each direction, with and without the clients (six) | 0.6 to 1.4 s, but **once 6.0 s**. One overlapped a recovery, and has no figure |
| Pauses: one server for 0.6 s and for 5 s, all for 2 s | 0.6, 1.4 and 4.2 s, no errors |
| A client stranded for 12 s with one member of every group | None of its 1,014 calls was answered; 1.4 s for the others |
| A 3:6 partition that gave each side some majorities | Each side served some keys |
| A write on A and B only, A down, B back with an old disk | The groups waited and `status` said why; nothing was lost |
| Random bytes in the log and four node stores | Logged as damaged, rebuilt within 3 s |
| A disk at 20 operations a second; then a second in the same groups | Nothing seen; then 4.4 s, no errors |
| Servers' wall clocks out by +1 hour, −1 hour and +400 days, one in each group, with a power cut | Nothing beyond the power cut |
| 3% loss, 3% duplication and 10% reordering | 0.6 s |

## The promises

| Promise | Verdict |
|---|---|
| 1. An acknowledged write survives one machine, and a power cut to all | Held, in every final read |
| 2. One key is linearizable, under every policy; a losing write is a read | Held |
| 3. A retry applies at most once, with the first result, from any process | Held: 125,696 repeated answers matched, and 15,880 IDs were answered after a failed attempt |
| An ID that is too old is unknown and not run; one from the future, or reused for another write, is bad input; on another key it is new | Held, once each |
| 4. Scans are ordered, distinct, complete and true, failed ones as far as they got | Held |
| 5. A minority refuses | Held |
| 6. An old, damaged or empty disk catches up first; empty disks found no tree | Held |
| A refused write never takes effect; a read is never unknown | Held |
| A call ends by its deadline, whichever servers die | Held, to within 90 ms, for calls on one key |
| Of two rows for one key in a load, the later wins | Held |
| One wrong wall clock in a group, or a client's, changes no answer | Held; the command worked three days ahead and behind |
| A silent server is replaced; a new one takes its share; `drain` empties one | Held |
| Repair leaves traffic within its limit | Held over that run (p99 18, 18 and 37 ms), which had no errors |
| No server holds over 1.5 times the mean | Held: 1.03 after the last fault |
| `status` needs one server, and says who waits for whom | Held, but see 4 below |
| `verify` holds | Held. It, `status` and a count by scanning agreed on 20,001,000 keys at the end |
| Oversized keys and values are bad input; bytes that do not parse cost only their connection | Held, once each |
| Failed syncs, full disks, torn logs, `--trust-disk`, zones, safe to stop, the pace of copies, clock rates, an index larger than memory | **Not checked** here |

These machines' power cuts keep direct writes, which the log uses. So they could not have shown a missing sync
of the log; that rests on the simulator's planted bug.

## What was found

1. **`roamtree-check` gave up on a sound history**, so one benchmark run reported `wrong_answers: 1`. The key was an
   audit key with 19,932 reads and writes, 112 of them unknown, across outages of about 20 s. With a hundred times the
   `--steps` it had not finished after 25 s. The search by earliest deadline found a valid order. The benchmark also counts
   *undecided* as a wrong answer, which its document does not say.
2. **Recovery under a backlog is slow.** For up to 12 s after all servers were back, `status` showed groups, group 0
   among them, with "No leader" though "the members are up", and their number rose as well as fell. The same
   followed the healing of the 3:6 partition. The documents speak only of elections after 350 to 550 ms.
3. **One one-way cut cost 6 s.** Three servers, one in each group, could send to the other servers but not hear them. Six groups
   had no leader 5 s in, and 43,000 operations were waiting. The same cut later cost 1.4 s. A backlog may be the
   cause of this and of 2; that was not established.
4. **`status --timeout 1` says "No server answers"** when eight of nine do and one is silent. Without the flag it
   takes 1.02 s and is right.
5. For a minute after the busiest home was lost, a few operations in each second took about 220 ms, also after
   the repair.
6. Documents. `--ttl`, `backup`, `restore`, `gateway` and the policies `static`, `repeat` and `route` were planned,
   and this commit lacks them. `client.h` pointed to `docs/policies.md` before it existed.

The check made one mistake itself. The second run was first checked alone, and both checkers rightly objected to the
first run's keys in its final reads. Nothing was rerun: each run is now checked with all before it.

## Tests that were changed after they failed

Judged afterwards, with the code, on `adfe991`.

- **`AFailedSyncStopsTheHostAndCommitsNothing` and `ADamagedStoreCostsThatOneReplica`.** Their first forms were never
  committed or written down, so they could be held only against their names. Both can fail. The first does if a
  failure does not stop the host, or if the log is called durable before its sync. The second does if damage is
  ignored, or costs a neighbour too. The first stops all three hosts at once, so it passes if a *failed* sync is called
  durable just before the stop. `Log.AfterAFailedSyncNothingIsEverDurable` catches that, and `test_failing_disks` has the
  case of a sound leader with failing followers. Accepted.
- **The simulated operator adds a machine before a drain would leave two.** Such a drain is documented as refused, so
  the old demand was wrong. The simulator no longer meets that refusal on purpose; `test_a_drained_server_holds_nothing` does. Accepted.
- **It says `--trust-disk` only for a replica that holds something, in a founded group.** That is stricter: the cluster
  gets less help, and must still recover. Seeds 16, 527, 737 and 851 are kept and pass, the kept seeds still use
  the flag 27 times, and all seven planted bugs are caught. Accepted. What the old operator showed remains true, and
  `guarantees.md` does not say it: restarting servers every few seconds can put repair off for good.

## The second check

Made on commit `c9fa9a2`, in one run, with the same two checkers. **No wrong answer and no lost write was found, and
no key was left undecided.**

It has since been repeated on `8bc7477`, once and unchanged, and **both checkers passed all five histories**: 3,513,925 calls
through 46 faults, with no wrong answer, lost write or undecided key. The benchmark's 7.2 million operations had no error (the
slowest took 6.5 s, against 5.5 s), none of the 845 calls stranded with a minority was answered, and `verify` held. Four calls
overran their deadlines by more than 100 ms, all during faults that pause the recorders; what is marked below as not checked still is not.

### How

Nine servers ran on one busy machine, each in its own network namespace, with `--rtt-ms 2 --lend-above 0.05
--relay-above 300` and 6 million keys. They and all the clients shared eight cores. Links were cut with nftables, and all
calls were timed on one clock. Each time below is one sample.

- **The benchmark** had 72 client processes: `browse` at 20,000 a second, `onsale` at 30,000, and then `shift` at 10,000 under `static`.
- **Twelve read-mostly recorders**, of all six policies, shared ten keys in five ranges throughout, and took new ones every 8 s.
  About one call in 125 was a write. A thirteenth client heated those ranges in turn, to have them moved.
- **Six contending recorders**, one for each policy, ran during `onsale`, with the first check's mix of calls and retries.

| History | Calls | Both checkers |
|---|---|---|
| Read-mostly recorders | 1,990,561 | Pass |
| Contending recorders | 218,370 | Pass |
| The benchmark's three runs | 1,258,830 recorded, of 7.2 million with no error | Pass |

The new mechanisms were in use. The read-mostly recorders made 1,183,453 reads under leases, under each of the four policies
that copy, and 526,829 version checks with 75,333 patches. Half of `browse`'s operations were leased. The servers
counted 829 moves and 3.0 million relayed operations; their counters do not say of which keys.

**The check can fail.** With a client planted to use each lease 60 ms too long, both checkers found stale reads within a minute
of faults, the outside one on 62 of 140 keys. Both also rejected the seven planted errors again.

### The faults

There were 46 in 350 s. A fault on one server was aimed at a home of the leased keys. The cost is the slowest of the
recorders' calls that had time to wait, among clients that were not themselves cut off or paused.

| Fault | Cost |
|---|---|
| Lease holders paused for 0.05 to 1.5 s, cut off, or made deaf | Others' writes waited up to 0.21 s |
| A home killed; killed and restarted at once; the same eight times running | Up to 0.6 s |
| A home paused for 0.25 to 2 s, also together with its lease holders | Up to 0.64 s |
| A home cut off from the other servers but not from clients, both ways or either way | Up to 0.66 s |
| Half the recorders stranded for 4 s with a home, and a minority of every group (five times) | None of their 821 calls was answered; 0.55 s for the others |
| A directory wiped, or rolled back (twice each) | Up to 0.64 s; whole again within 2.5 s |
| Writes on A and B only, both killed, B back with an old disk, and A 3 s later (twice) | 4.6 s |
| A 4:5 partition for 4 s (three times) | 4.7 s |
| All servers killed for 1 s, or paused for 1.5 s (twice each) | 2.8 and 2.0 s |
| 3% loss; a random server cut off from the clients only, for 2 s | 0.5 s; 0.33 s, but see 1 below |
| A server left dead | 0.5 s; every group had three replicas again after 33 s |

### The promises

| Promise | Verdict |
|---|---|
| 1. An acknowledged write survives | Held for kills and lost directories. A kill loses no unsynced data, so **power cuts were not checked** |
| 2. One key is linearizable, with all six policies mixed; a losing write is a read | Held |
| A copy answers only under a lease, or a check sent after the read began; a patch gives the home's leaf | Held, as part of 2 and 4 |
| A leaf's lease ends with its home's, and survives no move or handover | Held, as part of 2 and 4 |
| A write waits for a dead holder only until its lease ends | Held: 0.21 s, against a lease of 0.2 s |
| Relays and cuts by load change no answer | Held |
| 3. A retry applies at most once, with the first result, from any process | Held: 18,001 repeated answers matched, and 2,487 IDs were answered after a failed attempt |
| 4. Scans are ordered, distinct, complete and true | Held |
| 5. A minority refuses, from 270 ms after the cut | Held, lease holders included |
| 6. An old or empty disk catches up first | Held |
| A refused write never takes effect; a read is never unknown | Held |
| A call on one key ends by its deadline | Held to within 100 ms, but for seven calls during pauses of the recorders |
| A silent server is replaced; `verify` holds; no server has over 1.5 times the mean | Held; 1.04 at the end |
| Wrong or drifting clocks, damaged or failing disks, `--trust-disk`, `drain`, joining, zones, too-old IDs, the switches in `Mechanisms`, a range being spread within a second | **Not checked** this time |

### What was found

Two rehearsals came first, on `c863612` and `cf882ea`. Both passed both checkers too.

1. **A home that only its clients cannot reach is not got round.** In both rehearsals a cut of 2 s between one server and the
   clients held calls for 2.7 and 3.0 s, although other servers could have carried them. Nothing promises otherwise.
2. **On `c863612`, 181,020 of `onsale`'s 1.1 million operations were refused,** around cuts and outages of a few seconds, and the
   reason shown was "overloaded". There were none in the second rehearsal or in the run, after changes to surges;
   the machine's other load differed too.
3. Recovery was much quicker than in the first check: whole again 1.6 and 2.1 s after all servers restarted. The load
   and the machines differ, so this does not show that findings 2 and 3 above are mended.
4. `--ttl`, `backup`, `restore` and `gateway` were still not built.

The check made one mistake itself: in the first rehearsal, three paused recorders were ended by a hang-up from their shell.

### More tests that were changed

Judged with the code, on `cf882ea` and `c9fa9a2`, by planting bugs.

| Test | Verdict |
|---|---|
| `assert_waits` waits until no group has a leader | Accepted: the old demand ignored the lease. It fails if an old disk votes, both at the missing note and, without that step, at the read. It no longer bounds how soon refusals begin |
| `await_checkpoint` reads LMDB's count | Accepted, and stricter: the damage now always costs something. The test fails if none is reported |
| The callers' keys sort before the benchmark's | Accepted, by reading: no check was loosened. The first forms of these three were never committed |
| `WaitsOutASurgeButRefusesLastingOverload` | Accepted. The added arrivals are what "lasting" now means, and the count is still exact. It fails if nothing is refused, or too soon. Its fixture sets 1.5 s, so it does not hold the default of 3 s |
| `LargeWritesWaitForRoomOnTheLink` has 500 ms | Accepted. It fails if either bound on the bytes goes, or the message changes. Its old case became `AClusterThatHasFallenSilentIsNotCalledOverloaded` |
| `ANodeThatIsNotTheOneAskedForAnswersNothing` expects a ship | As strict for leaves: it fails if the wrong leaf is kept. **But it used to cover the same guard in `Walker::fetched`, and no longer does:** with that guard removed, all 43 of the walker's tests pass |
| Two wild clocks keep to one second server | Accepted. Two wild readings in one group are outside the promise, and the bug of seed 2630 has a story that fails without its fix. But the fault **is narrower**: it no longer has two members of one group go wild one after the other |
| `draw_load` | **Not loosened.** Its commits only add settings: servers still seem busy after the faults end, and every final call must still be answered. It was the client that changed. With a client that refuses too soon, 7 of 100 seeds fail. Seed 19 is said to have failed like 690, but is not in `seeds-that-failed.txt` |
| `AWriteThatIsLostJustAfterEveryClock...` loses the first *dated* write | Accepted: losing the undated question would test nothing. It fails if a client trusts an old time, and its new neighbour if a disputed one dates a write |

Repeated once more, unchanged, at ea52c17, after the last fix: 3,426,779 recorded calls through 46 faults passed both checkers, the
benchmark's 7.1 million operations had no error, and `verify` held. With clients cut off from one server for 2 s, the slowest call took
2.8 s, against 0.3 and 0.2 s in the two recorded runs before and 2.7 and 3.0 s in the rehearsals. That has not been looked into.

## A review of expiry, rescue, TLS and the work on cost

All that came between `f1686e9` and `21323f9` in the homes, Raft, the stores, the mailroom, the client's reads and the
permissions was read against the promises, by somebody who wrote none of it. That was reading, not a run under load.
It found [one wrong answer](../bugs/bugs-found.md#a-second-rescue-used-the-first-ones-versions-again), and
one doubt, which [proved right](../bugs/bugs-found.md#a-rescue-believed-an-adoption-that-was-never-committed). Expiry had left the wire's and the disk's versions at 1, so an
older server would have ignored a time to live. Both are now 2. A real cluster made by `a1220a6` was read by the new program,
the two refused each other's connections, and the old one refused the new one's log.

| Changed test | Verdict |
|---|---|
| `outlast_holds` waits for every replica (`de3485d`) | Accepted, and stricter. The seeds were traced at `a1220a6`. In 2164 and 7104 the hold was in a sealed branch, and in 7101 only in replicas that did not lead. The scan saw it 239, 18 and 52 ms late, within those runs' allowances of 373, 964 and 162 ms |
| It lets the checker judge the last scan (`80e19a8`) | Justified: in 7155 a load that had ended in *unknown* landed after the final reads, as it may. With a row dropped from that scan, 49 of 54 runs fail; the other five had an unknown delete or hold on that key. **But it was looser:** a permanent row that gained an expiry time passed in all 54. Mended, and all 54 now fail |
| `test_others_see_a_pipelines_writes_in_order` | Accepted, and stricter: it ends by allowing overlap, and must then see the disorder |
| `test_disk_faults` expects exit code 5 | Accepted: still one exact code, the documented one, and the same sentence |
| `Fleet.stop` sends SIGINT | Accepted: that is now the immediate stop that SIGTERM was, and the exit code is still checked. `test_running.py` and the simulator cover the clean stop |
| A rescued cluster's keys are counted until they agree (`ca4629d`) | Accepted: the rows themselves are still compared at once, and a stuck slice never agrees. **But the commit also dropped seeds 21 to 24** without a word. They pass, and are back |
| `OutOfReach` spares `ship` the way back (`8e16741`) | Nothing promises that policy a direct way. **But it was looser than it needed to be:** `ship` skipped the healing altogether, and no policy's history was checked after it. Mended: only the demand to go direct is spared |
| `DirectoryTest.OnlyAServerGivesASuspect...` | Accepted. The bug of seed 274 was a server's, and that demand stands. The client's is new, and exact |
| `Pace.ARelayDoesNotHurry...` | The behaviour was changed on purpose, and the new figure is exact. It had stopped checking what clients are asked; mended |

**The kept seeds no longer replay their bugs.** Seed 2164 made 967 calls through 73 faults at `a1220a6`, and 581 through 397
at `728a49b`. Every test that [bugs-found.md](../bugs/bugs-found.md) names still exists. The bug of seeds 1655 and 3620 had none, and
now has. Seeds 233, 1359 and those "like" another have none of their own. Seeds 1 to 4,096 pass with `--require-probes`, and
reach all 91 rare paths; the one for a server that leaves though it is needed had been unmarked in `3f62be3`.
`CleanStop.WaitsWhileItsGroupsNeedItButNotForEver` covers it.

## The third check

Made on `d6a6f24` and repeated on `94d4928`, each time with TLS off and on, and once with TLS in between. **No stale read, lost write or
hold that ended early was found, and no key was left undecided.** On starved machines holds were seen for longer than promised:
that is [mended for reads, and documented for writes](../bugs/bugs-found.md#starved-servers-showed-holds-too-long).

### How

The second check's rig, on one busy machine: nine servers and all clients on eight cores, with 3 million keys. Nearly half the
recorders' puts, inserts and loads now had a time to live, from 1 ms to minutes. Four more recorders spoke the Redis protocol to two
gateways, and retries passed between them and the library's. Backups ran through the faults, and were judged as scans.
The outside checker now first searches for an order and replays it, and leaves to Porcupine only the keys on which that fails.

Each run had 43 faults: nearly all the second check's kinds, and SIGTERM to a home, to two members, to all, to one that is cut off, to each
in turn, and just before a kill; gateways killed, stopped and paused; and one-way cuts between clients and a home.

| On `94d4928` | TLS off | TLS on |
|---|---|---|
| Recorded calls, passed by both checkers | 3,629,297 | 3,560,780 |
| Of those, through a gateway | 416,929 | 376,277 |
| Reads under leases; relayed operations | 745,572; 4.1 million | 689,560; 4.5 million |
| Slices lent when hot; gathered on carriers | 258; 907 | 235; 1,013 |
| Expiries in the order that was found | 12,329 | 12,118 |
| The benchmark's refusals, all in `onsale` under faults | 15,805 of 4.1 million | 2,711 of 4.7 million |

**The check can fail.** It rejected each of 35 doctored records. Twelve of them concern order, and `roamtree-check` rejected those too.

### The promises

| Promise | Verdict, over the two runs |
|---|---|
| 1 to 4, and 6, with six policies and the gateway mixed | Held: 58,299 repeated answers matched, and 6,070 IDs were answered after a failed attempt |
| 5. A minority refuses | Held, for 1,193 calls |
| 7. A hold lasts its time, never returns, and is not restarted by a retry; its time survives moves and backups | Held |
| No read finds it from 100 ms after its time | Held: 98 ms at the latest. **Broken before `c23045e`** when starved |
| A write finds it absent from its time, give or take a lag | Held: 14 ms, against the check's 20. **Up to 50 ms when starved**, [since mended](../bugs/bugs-found.md#starved-servers-showed-holds-too-long) |
| A refused write never takes effect; a read is never unknown | Held, at the gateway too |
| A call on one key ends by its deadline | Held to within 100 ms, but for eight calls during pauses of the recorders, and five through a gateway with TLS while all servers restarted (227 ms) |
| Others see a pipeline's writes in order; nothing runs after `UNKNOWN`, or in line behind `REFUSED`; one key keeps its order under `all` | Held: 1,995 pipelines, 14 with an `UNKNOWN` |
| A `SCAN` cursor outlives its connection, and the scan is whole | Held: 163 scans, 16 of them interrupted |
| At SIGTERM a server or gateway exits with 0, a server by about `--stop-wait` | Held: 5.2 s at most, when two members stopped at once |
| No operation fails in a rolling restart | Held; the slowest took 0.8 s. In an overloaded rehearsal, 1,539 of a million failed |
| A backup is a scan; a restore keeps expiry times and revives nothing | Held: eight backups, and two restores that each lost a server |
| No credentials, a foreign authority, a read-only role or no password writes nothing | Held, once each |
| A silent server is replaced; `verify` holds | Held: 33 s |
| Power cuts, wrong clocks, separate machines, damaged disks, `rescue`, `drain`, a backup that fails, the bounds on links, rotation | **Not checked** this time |

A backup of these 3.1 million rows, 130 MB of them large, took 9 to 96 s under load, and 249 s under overload.

The check made four mistakes itself. It left some of the gateway's losing writes out of `roamtree-check`'s copy, which then rightly
objected to their retries. Its first gateway with TLS had no host name, and did not start. Its first full run with TLS had too few
clients to bring on relays or carriers. And its keys lie just after the benchmark's first, so in two runs the benchmark counted
one and three scans from there as wrong. Their rows were not saved, so that cause is inferred. They were at first excused, which a second
reviewer found to be looser than the old rule.

**So the check was run again, at 35e8809, with no excuse,** the same seeds, and its keys out of the benchmark's reach. With TLS off and on,
3.5 and 3.9 million calls under 43 faults each passed both checkers, and the benchmark had no wrong answer. A read last found an ended hold at
98 ms, and a write at 14. The same reviewer had found that c23045e left reads no grace under a fast clock, so that a scan could be starved; 35e8809
mends that, with a story that failed first.

### Changed tests

Judged by planting bugs, on `d6a6f24`.

| Test | Verdict |
|---|---|
| `AFailedSyncStopsTheHostAndCommitsNothing` waits for a lull (`8cbe0c6`) | Accepted: its demands are unchanged, and the old schedule lives on in `AFailedSyncAmidWrites...`, which excuses only the spare. Both fail if a failure does not stop the host, if it is ignored, or if the log is durable before its sync |
| Simulated servers count their CPU time (`544767f`) | Accepted: real ones do, and no limit changed. With the turn's bound on admissions removed, the first `Crowd` story fails for 30 of 30 seeds; with that on retries, so does the second |
| The same commit, otherwise | **The second story passes by luck.** It fails for 8 of 30 other seeds (4 before that commit), since the last leader takes up to 2.9 s and not 1.5. None is then lost, and every call is done. And **no test guards** putting off a hand-over in a surge: without that, all the simulator's stories pass |
| The last scan checks expiry times (`d406662`) | Stricter. With a time added to its permanent rows, 18 failures are reported in 32 seeds |
| `OutOfReach` heals under `ship`; rescue seeds 21 to 24; what a relay asks of clients (`d406662`) | Stricter, by reading: each only adds a demand. Its new test of the engine fails if an earlier attempt's refusal is ignored |
| The simulator's tests run in parts, and not under the thread sanitizer (`dc45ac3`) | Accepted: all still run, and a simulated cluster has one thread. The seeds that ran under that sanitizer were the address sanitizer's too |
| The tutorial ignores `up`'s progress line (`56d2d76`) | Accepted: one exact line, and no fault test |

## A review of a deaf leader's heir, and of overload

By somebody who wrote neither change. Each new test was seen to fail with a bug planted for it, but for the one about an heir that is behind, which only bounds a time.

| Change | Verdict |
|---|---|
| A leader that hears no quorum names an heir (`8638140`) | Sound, by [argument](../consensus.md#the-lease) and on 24,000 seeds of Raft's own chaos. Three stories were added: a slow clock, an order that comes after the next election, and an heir that is behind |
| `WaitsOutASurgeButRefusesLastingOverload` counted "over 1,000" (`3d55a2b`) | **Looser:** it had demanded that the whole backlog go. The count is exact again, and the lane must stay in use. New tests hold that a group which keeps up is refused nothing, and that the defaults forget an overload within 5 s |
| Overload is the whole client's (`3d55a2b`) | It [refused a burst](../bugs/bugs-found.md#a-burst-just-after-an-overload-was-refused), on one of 8,000 new seeds |

## A review of the changes since `d439faf`

By somebody who wrote none of them. Bugs were planted on `2f58d09`; where none is named, the verdict is from reading.

### Changed tests

| Test | Verdict |
|---|---|
| `Rescue.AnAdoptionThatWasNeverCommitted...` (`01553fa`, `2f58d09`) | The first form was wrong: it dropped every later offer for good, and sound code fails it on 7 of 12 seeds. Keeping the balancer out is right. But **ending the traps with the rescue was looser:** a settlement that leaves a move to finish by itself then passed on all 12. The traps stay again through the last reads, and the slice must then still move. That bug now fails on 3 of 12, the story's own seed among them, the original bug on all, and sound code on none |
| `OnlyAConfirmedRateCounts` allows 2,000 either way (`c627b54`) | **Looser:** it passed with a step down to 88% in place of 90%. The exact figure is demanded again |
| `Crowd.*` on 16 seeds (`70d348b`) | Stricter: the old seed is among them. They fail without that fix, and without `bc5b5db`'s, so putting off a hand-over in a surge now has a test |
| `CarriersTest.*` (`212251b`) | Accepted, as a change of design and no fault test. The demands are the same, but bystanders are now 20% busy and not 50%. Seven of the eight old tests fail on the new code: carriers that are half busy among bystanders as busy are now dismissed |
| The policy's threshold for shared checks (`ea8d60e`); the time round an unreachable home (`4326b9b`) | Stricter |
| Stories moved to other files, shared helpers, `survive_kill`, the referee, the checker's `unescape` and `successor_of` | The same calls and demands. No fault of the simulator's changed |
| `scripts/test` runs four stages unless given `all` | Accepted: CI gives `all` |

**The benchmark** judges a run as before. `--ramp` stays inside the 5 s of warm-up, and the search still narrows to 5% and confirms.
A ramped figure says nothing of a cold start, and a result does not record the flag. `--surge` could have lowered the rate in a search and so raised its answer; it is now refused there.

### Changes to the system

| Change | Verdict |
|---|---|
| A write waits for the group's time (`940cc49`) | **It missed [a hold that was still in the log](../bugs/bugs-found.md#a-write-found-a-hold-that-had-ended-before-its-commit)**, which is mended. Its wait for a leaf that is not in memory had no test, and now has. A home 200 ms fast makes an extension fail 150 ms before the end; that is now among the limits |
| Snapshots name their era (`668f278`) | Sound: a replica is revived only with no transfer under way. Its story fails without the check |
| A healthy group's seal stands (`d528f3e`) | Sound, also for a rescue that is run again. One story fails if the epoch always decides, and the other if the healthy group always wins |
| The audit before a checkpoint (`a81c796`) | Sound. A false alarm could cost all three replicas at once, so it was tried on 12,000 random checkpoints, of stores of up to 16,675 nodes. It raised none |
| Rival candidates (`70d348b`); hand-backs (`bc5b5db`) | They change only when something is tried |
| The shipper (`0b678e6`) | A pure refactoring: 300 seeds give the same trace hash before and after |
| Advice and the pace of checks (`ea8d60e`, `4ef7bf6`, `91e4eea`) | They choose between shipping and checking, and when a check leaves. One that has left still takes no more reads, and its lease is still timed from then |
| A silent member's clock is doubted (`0f057fa`) | Sound: each doubt can only lengthen a hold. Both its stories fail with no margin. With it and the mend above, 1,500 new seeds pass |

## The fourth check

Made without a hand in the code, with the third check's recorders and both checkers. **No stale read, lost write or repeated
write was found. Promise 7 was broken once, by 55 ms, and that is mended.** The check now allows a hold no lag at all, where the
third allowed 20 ms, and [its runs](#the-runs) failed on that and on smaller points. On `27c5176`, which mends those, no promise was broken,
though the checker gave up on two keys of one run until it was let search for longer. Nor was any on `54235dd`, which adds one change to the client
(`cdb8163`) and was run on separate machines only. Nor on `77413ef`, which adds a fix to the server (`da069b4`), and was also run on separate machines only.

### How

- **Separate machines.** Nine servers of 2 cores in three zones, 1 to 3 ms apart, and one machine of 8 cores that recorded and never failed. Twelve
  recorders used the library or one of two gateways, beside `onsale` at 20,000 a second on 3 million keys, and backups ran throughout.
  The 29 faults were power cuts to one machine, to a zone and to all; kills and pauses of a zone; cuts of every shape, also one way; a rolling restart; slow, wiped and
  old disks; lost, doubled and reordered packets; a machine destroyed and replaced; and one zone's clocks out by an hour or 400 days, or 10% fast or slow.
  Clocks that should be right are allowed an error of 3 ms.
- **Beyond the bounds,** on the same cluster afterwards: rates 20% apart, and two zones 612 s ahead. There a hold may be out by the jump, and all else must hold.
- **One machine.** The third check's rig, seed and 43 faults. All share one clock, so only a millisecond's rounding is allowed.

**The check can fail.** It rejected each of 32 doctored records, and passed three controls.

### The runs

Every run is here, but for one rehearsal of the scripts on loopback addresses, which passed.

| Commit | Where | Recorded calls | Through a gateway | Leased reads; relayed; hot moves; expiries | Verdict |
|---|---|---|---|---|---|
| `2f58d09` | Separate machines | 1,401,295 | 470,266 | 49,579; 6.3M; 177; 31,209 | **Failed:** 1 and 5 below |
| `2f58d09` | Beyond the bounds | 142,783 | 46,206 | 2,913; 3.1M; 214; 2,251 | Passed |
| `2f58d09` | One machine, saturated by other work | 2,244,295 | 356,769 | 742,877; 4.1M; 270; 18,238 | **Failed:** 2 and 3 |
| `0f057fa` | Separate machines | 1,367,867 | 443,887 | 60,744; 5.1M; 103; 27,424 | **Failed:** 4 and 5 |
| `0f057fa` | Beyond the bounds | 185,916 | 56,939 | 11,086; 3.0M; 113; 2,804 | Passed |
| `0f057fa` | One machine, 20 quiet cores | 2,742,060 | 459,249 | 781,613; 4.2M; 214; 20,505 | **Failed:** 2 |
| `27c5176` | Separate machines | 1,444,456 | 454,612 | 63,110; 5.3M; 246; 27,957 | Passed |
| `27c5176` | Beyond the bounds | 186,597 | 57,473 | 11,701; 3.0M; 174; 2,683 | **Failed as undecided,** then found sound: 6 |
| `27c5176` | One machine, 20 quiet cores, with TLS | 2,726,301 | 453,582 | 781,351; 4.2M; 213; 20,776 | Passed |
| `54235dd` | Separate machines | 1,457,352 | 456,935 | 43,221; 5.6M; 235; 29,336 | Passed |
| `54235dd` | Beyond the bounds | 167,335 | 50,642 | 9,499; 3.4M; 203; 2,401 | Passed |
| `77413ef` | Separate machines | 1,015,013 | 352,302 | 60,226; 5.2M; 149; 24,739 | Passed |
| `77413ef` | Beyond the bounds | 147,860 | 46,811 | 7,899; 3.1M; 138; 2,186 | Passed |

The benchmark's own histories passed both checkers in every run. Beyond the bounds, the counts of relays and moves include some of the earlier phase's.

1. **A hold ended 55 ms early,** and another insert won its key. Both checkers objected. [Mended](../bugs/bugs-found.md#a-hold-ended-early-by-a-dead-members-clock)
   in `0f057fa`; under the same faults, none has since.
2. **Writes found a hold after its time,** when it had ended before its own commit: 15 calls, by 1 to 8 ms. `a7a9270`
   [mended that](../bugs/bugs-found.md#a-write-found-a-hold-that-had-ended-before-its-commit) for puts and inserts, and made loads a limit of the promise. On `0f057fa`
   three writes did so, by 2 to 4 ms, each behind a load. The guarantees allow that; the check does not, and was not loosened.
3. **A rolling restart refused 105,586 of the benchmark's 720,168 operations as overloaded,** and two recorded calls. Other work had saturated the cores:
   55 to 74% of calls were slow before any restart. The rig takes up to nine cores, and with room the same restart had no error. So the
   surroundings were the cause, and a refusal is a right answer. But the errors began with the first restart: "no operation fails" holds only of a cluster with time to spare.
4. **With right clocks, two holds were dated 10 ms later than their calls had ended.** Both came as a zone woke from a pause of 0.2 s. By reading, `0f057fa`
   is the cause: a home that has heard neither follower for 100 ms adds a ninth of that silence to both readings, so to their median, and so up to 111 ms to a hold.
5. **With one zone's clocks wrong, holds were dated 4 to 5 ms too soon:** one in the first run, and ten in the second. The guarantees allow the delay of a packet there, and the
   other clocks were found out by up to 5 ms, against the 3 allowed for both. The record cannot tell those causes from a third.
6. **The checker gave up on two of 3,195 keys,** which counts as a failure. Each had over 125 writes of unknown outcome, from after two zones' clocks had jumped; and there
   a hold may end at any moment. The run was not repeated. On the same record, a copy of the checker with 150 times the room to search found an order for both,
   and replayed it against the model and real time. Nothing else in that run was objected to.

`27c5176` [mends 2, 4 and 5](../bugs/bugs-found.md#three-more-holds-off-by-milliseconds), and none of them came again under the same faults, limits and seed.

On `54235dd` the checker decided every key within its first bounds. Within the clocks' bounds, and with right clocks, no read found a hold later than 92.4 ms after its time, and
no write after it at all; wrong ones delayed a hold by up to 443 ms. 93 calls in the two runs ended over 100 ms past their deadlines (up to 2.8 s), all at the two recorders whose gateway
is on a machine that fails. One backup of eight ran into the outage of all three zones, said that it had failed, and left no file.

On `77413ef` too, every key was decided within the first bounds. With right clocks, no read found a hold later than 93.6 ms after its time, and no write after it; wrong ones
delayed a hold by up to 299 ms. 95 calls in the two runs ended over 100 ms past their deadlines (up to 2.8 s). All six backups succeeded. Within the bounds, the recorders made 30% fewer
calls than on `54235dd`, and backups took 28 to 53 s, against 25 to 39; the cause was not looked for. No fault here drains a server, so these runs show that `da069b4` broke
no promise under them, and not that it closes its hole.

The check made one mistake itself. It set a clock's time before its rate, which left one 10.7 ms slow. The order was swapped, and
somebody who had not made that change accepted it: no fault or limit changes, and clocks that were set right again were then within 1 ms when next asked, seconds later.

### The promises

| Promise | How it was checked | On `27c5176` |
|---|---|---|
| 1. An acknowledged write survives | Every key is read at the end, as part of its history | Held |
| 2. One key is linearizable, under every policy, lease, relay and move, and at the gateway | An order is found for each key's calls, and replayed against a model and real time | Held |
| 3. A retry takes effect at most once, with the first result | Another process repeats IDs, up to 40 s later | Held: 82,369 repeated answers matched |
| 4. A scan is ordered, distinct, complete and true; so is a backup | Each row, and each absence, is a read of that key | Held |
| 5. A minority refuses | Recorders are stranded with one member of each group | Held, for 803 calls |
| 6. An old or empty disk catches up first | Disks are wiped and rolled back, also while the only other copy is down | Held |
| 7. A hold never returns, is not restarted, and does not end early | Expiry is a step of the model; every sight of a hold has the same time | Held |
| No read finds it from 100 ms after its time | Each call's start against that time | Held: 98.2 ms at the latest |
| No write finds it from its time on | The same | Held: never on one machine, and by 3.1 ms on separate ones, where clocks and rounding are allowed 4 |
| One wrong clock changes no answer, and delays a hold by at most 5 s; two apply nothing twice | The clock faults | Held: 204 ms |
| A refused write never takes effect; an unknown one at most once | Part of the model | Held |
| A call on one key ends by its deadline | Each call's length | Within 100 ms, but for 4 calls while recorders were paused, and 80 on separate machines (up to 2.8 s), where a recorder also waits for a gateway that is cut off |
| A pipeline keeps its order, and stops after `UNKNOWN`; a cursor outlives its connection | A second connection watches | Held: 3,745 pipelines, 435 scans |
| SIGTERM exits with 0; no operation fails in a rolling restart | Exit codes; all calls with time to wait | Held, but see 3 |
| A restore keeps expiry times, and revives nothing | A backup of the restored cluster is compared | Held |
| A silent server is replaced; no group shares a zone; `verify` holds | `status` every second, and `verify` at the end | Held |
| With TLS, a stranger gets nothing, and a role no more than its due | Writes with no certificate, a foreign one and a read-only one; `status` with a read-write one; the gateway without its password, and without TLS | Held: all were refused |

**Not checked this time:** TLS on separate machines; damaged, torn, failing or full disks; `rescue`, `drain`, `--trust-disk` and safe to stop; the pace of copies; the bounds on
keys, values, links and connections; IDs that are misused; a client's wrong clock; and the figures for speed and for spreading a hot range. These machines' power
cuts keep direct writes, so they could not have shown a missing sync of the log.

### A review of the last changes

By somebody who wrote none of them.

| Change | Verdict |
|---|---|
| The three mends (`27c5176`) | Sound. With all three undone, their three new stories fail, and so does the one that was tightened |
| Their words in the guarantees | **Promised too much:** that a home over 20 ms slow ends a hold early only by what a packet's delay exceeds 20 ms. A home measures its error against readings that are a packet old, so it must be slow by 20 ms *and* that delay. In the simulator, with the others' clocks set back 15 ms to stand for the delay, homes 25 to 34 ms slow dated a hold 15 to 16 ms too soon, and one 40 ms slow did not. The first bound, the delay itself, holds |
| `OnlyAConfirmedRateCounts` (`2630a68`) | Accepted: it demands the exact figure again, and fails with a step down to 88% |
| `Rescue.AnAdoptionThatWasNeverCommitted...` (`2630a68`) | Accepted, by reading: the first form's demands are made with the traps still set, and then a move and the same demands again. Only the balancer is kept out |
| The checker with more room to search (6 above) | Accepted as just as strict. Two numbers differ: 30 million states for 200,000, and 30 s for 2. An order is still replayed against the model and real time, and giving up still fails. It rejected each of 12 doctored histories, and passed two controls |
| A longer wait for a surge whose backlog is shrinking (`cdb8163`) | Sound, by reading: it only puts off a refusal. But a queue that stays a third below its longest, shrinking or not, is now waited for up to 9 s, and not 3. The runs above do not show whether that case arose |
| An empty replica refers others to leaving members too (`da069b4`) | Closes [that hole](../old-disks.md#the-same-hole-once-more), by reading, and seed 50040931 passes. The directory drops a leaver only once a leader with that same directory has settled on the wanted voters, so the referrals cover every voter as of that directory. **It adds one way to stall, also by reading:** a group has no leader, one replica is empty, another has restarted, and a dead server is still listed as leaving although it no longer votes. Only a leader's report clears that list, so the group waits until the leaver returns, or the restarted server is given `--trust-disk`. The limits of promise 6 do not name this case. Also, `Replica::steer` would put a recovering replica's referrals back to the wanted members alone; that is harmless only because the custodian calls it for leaders and nobody else |

## The fifth check

Made on `5560605`, without a hand in the code. **No stale read, lost write, repeated write, or early or late hold was found.** The checker gave up on two keys of one run until it was
let search for longer. One sentence of the guarantees [was untrue of the `ship` policy](#a-review-of-three-changes-to-tests), and on a saturated machine some calls passed their deadlines, and far more were refused than on `77413ef`.

### How

The fourth check's three runs were repeated with the same faults, limits and seed. Two with **a crowd** were added, each on a new cluster of the same nine machines.

- One more machine, never failed, ran 32 adaptive clients that read one leaf 28,000 times a second and wrote it over 3,000 times. Relays then answered about 29,000 reads a second from a checked
  copy, by `shared_reads` in `status --json`. Six recorders, two of them through gateways, had their keys and holds in that leaf. Nine others, and `onsale` at 20,000 a second, ran as before.
- Eight counters in that leaf only ever rose. The crowd held each lookup and scan of them against the highest number that had been acknowledged or seen before it began.
- The first run had 21 faults. The home's packets were delayed by 30 ms for 10 s. The home and the relays were cut off, alone, together and one way; paused 40 times running for 8 to 38 ms, and for up to 1.5 s; and killed.
  A relay lost its power, and packets were lost, doubled and reordered. The home was restarted with four damaged stores, and then the home was drained.
- For half a minute of that run, which took in all the short pauses, relays answered under 500 reads a second; the cause was not looked for. So a second run repeated the pauses at the full rate, and the damage, and drained a relay.

**The check can fail.** A relay was made to add reads to a check that had already left. With no fault, on one machine, that went unnoticed in 310,262 reads. With the short pauses, added
for that reason, the crowd found four stale reads, `roamtree-check` objected to a recorded scan, and the other checker found no order for three keys.

### The runs

| Where | Recorded calls | Through a gateway | The crowd's checked reads | Reads that relays answered | Leased reads; relayed; hot moves; expiries | Verdict |
|---|---|---|---|---|---|---|
| Separate machines, a crowd | 1,068,669 | 309,981 | 4,097,044 | 3,681,981 | 18,957; 4.4M; 1; 23,910 | Passed |
| The same, second run | 397,324 | 124,759 | 1,455,964 | 1,781,922 | 6,121; 1.7M; 0; 8,907 | Passed |
| Separate machines | 1,276,213 | 408,788 | | 62 | 24,022; 4.8M; 279; 27,217 | Passed |
| Beyond the bounds | 155,958 | 48,256 | | | 12,618; 2.7M; 239; 2,256 | **Failed as undecided,** then found sound: 1 |
| One machine, 12 shared cores, with TLS | 2,483,710 | 400,910 | | Not counted | 774,113; 4.6M; 303; 19,880 | Passed, but see 2 |

Before these came four rehearsals on loopback addresses, on `692de39`. Two had the planted bug. One failed by the check's own mistake: it wanted a drained and stopped server to be up. The fourth passed.

1. **The checker gave up on two of 2,902 keys,** after two zones' clocks had jumped, as it once did on `27c5176`. The run was not repeated. On the same record, the copy with more room to search found an order for both.
   That copy also judged the crowd's leaf, as was settled beforehand.
2. **On one machine, 279,360 of `onsale`'s operations ended in errors,** where the two earlier runs on 20 quiet cores had none. Those that it quoted were refusals as overloaded, and the cores were 80 to 94% busy.
   A refusal is a right answer, and the rolling restart had none. **The cause is open, and may be a new cost.** `77413ef` was run once on the same 12 cores, about as busy, as far as the pause of all servers, and its record
   was not judged. It had 6,623 errors by then, against about 190,000. Its servers handed over no group for being slow. On `5560605` they did so 44 times, in the same minute as the errors began and went on, and since `692de39` a slow network counts too.
   One run each, on cores open to other work, cannot tell whether the hand-overs caused the overload or followed it.

### The promises

The documents' promises are [those of the fourth check](#the-promises), with a new limit to 6, and the word that a repeated `init` founds no second cluster.

| Promise | On `5560605` |
|---|---|
| 1, 2, 4 and 6; a refused write never takes effect | Held, also for reads that relays answered |
| 3. A retry gets the first result | Held: 117,098 repeated answers matched |
| 5. A minority refuses | Held, for 840 calls |
| 7. Holds | Held. With right clocks no read found one later than 98.1 ms after its time, and no write after it; wrong ones, within the bounds, delayed one by up to 184 ms |
| A call on one key ends by its deadline | Within 100 ms on separate machines, but for 116 calls (up to 2.7 s) at the recorders whose gateway is on a machine that fails. On one machine, 45 were later: 38 by up to 451 ms as all nine servers restarted on the recorders' cores, five while recorders were paused, and two by up to 149 ms |
| A damaged store serves nothing bad, is logged, and is rebuilt | Held: eight of eight |
| `drain` returns once the server holds nothing | Held twice, within 5 s |
| Pipelines and cursors | Held: 5,062 pipelines, 703 scans |
| Clean stops, rolling restarts, backups, restores, repair, zones, `verify`, and TLS's roles | Held. All eleven backups succeeded |

The home behind the slow network began to hand its four groups over after 1.2 s. So did each relay under the short pauses.

**Not checked this time:** an interrupted `init`, and the wait for a dead leaver; a crowd with TLS or with wrong clocks; TLS on separate machines; torn, damaged or failing logs, and full disks; `rescue`, `--trust-disk`
and safe to stop; a drain during another fault; the pace of copies; the bounds on keys, values, links and connections; IDs that are misused; a client's wrong clock; and the figures for speed.

### A review of three changes to tests

| Change | Verdict |
|---|---|
| `relays_test.cc` (`9e3cd38`, `d2eaa79`) | **Weaker in one point.** A client that never looks for a quicker relay failed the old tests, and passed the new: its periodic choice happened to take it away in time. `a0dcc3b` adds a test that it fails. Seven other mutants were caught. That a client no longer keeps one relay for a minute is by design |
| Shared helpers (`207ff01`, `d9f942f`) | Accepted: the same limits, workloads, seeds and demands, by reading. Twenty seeds give the same trace hashes before and after `207ff01`, and sixty more the same report |
| The `Leaver` story's client, which was `ship` until its put was refused (`d01cccc`) | Reproduced: the laggard leads group 0, and the put is refused after 10 s and never takes effect. **None of the seven promises is broken, but the guarantees' word that other groups keep serving without a leader in group 0 was untrue for `ship`,** which sends every call through that leader. In the simulator its calls fail for as long as there is none, or that server is cut off from the key's home; the other five policies answer within 33 ms. `b3349f5` states that limit. The story is accepted with `adaptive`: it fails without the referrals to leavers |

### Repeated after the last fix

Since `2ddf333`, a server that is over 75% busy does not blame its network. The three runs without a crowd were made on it once each, with the same faults, limits and seed. **All three passed, and no key was left undecided.**

| Where | Recorded calls | `onsale`'s errors | The same on `5560605` | Verdict |
|---|---|---|---|---|
| Separate machines | 1,204,671 | 138 | 345 | Passed |
| Beyond the bounds | 135,365 | 9,853 | 8,998 | Passed |
| One machine, 12 shared cores, with TLS | 2,542,998 | 0 | 279,360 | Passed |

On one machine no group was handed over for slowness, against 44 times before; on separate machines, whose faults include slow disks, it was 21 times on both commits. That fits the fix, but does not prove it the cause:
it is one run, and the cores were less busy under `onsale` (about 70 to 87%, against 80 to 94%), which may be a result of the fix or of less other work. Calls over 100 ms past their deadlines were 98 (up to 2.8 s) at the recorders
whose gateway is on a machine that fails, and three on one machine while recorders were paused. **The two runs with a crowd were not repeated,** so drains, damaged stores and a home behind a slow network were last checked from outside on `5560605`.

The tests of `a0dcc3b` and `2ddf333` are as strict as before. The first commit only adds a test, which fails if a client never looks for a quicker relay. The second's fixture gives the old tests
the same busy time as before, none, and its new test fails on all five seeds without the fix.
