# The fixes of 0.9.0: their cost, and the attempts to break them

Three testers of 0.8.0 found eleven bugs. Four more then tried to break the fixes, and found thirteen, of which the fixes had caused seven. [Two later rounds](#later-testers) found about thirty more, and two fixes were undone. [The last testers](#the-last-testers) came after CI had failed on E44.
The largest cost is F10's: after a power cut to all, one server that stays down keeps every group waiting.
Each bug has [its own entry](README.md#bugs-of-070), and [the README](../../README.md#known-issues) lists all that is still open.

## Speed

`scripts/measure --row busy --quick --batch-ms 1 --rate 700000 --ramp --warmup 5`, on an otherwise idle virtual AMD EPYC of 32 cores. 9b24df91 and e455d39d ran in turn. No run had an error or a wrong answer.

| | Writes' p99 (ms) | Their median | Servers' CPU for a call (µs) |
|---|---|---|---|
| 0.8.0 | 12.4, 8.5, 10.0 | 5.9, 5.0, 5.0 | 16.1, 16.2, 16.2 |
| 0.9.0 | 9.8, 8.3, 9.7 | 5.0, 5.0, 5.0 | 16.2, 16.4, 16.2 |

The later fixes were measured in the same way, with ef5fecf1 and d67c05cc in turn. The host was shared, and most so in the first runs. No run had an error or a wrong answer.
The last four rows are `redis-benchmark -t set -c 50 -n 20000` at a gateway of three servers, in thousands a second.

| | Before | After |
|---|---|---|
| Writes' p99 (ms) | 26.5, 18.3, 8.9 | 14.2, 13.2, 9.8 |
| Their median | 8.7, 6.4, 4.9 | 6.6, 6.9, 5.4 |
| Servers' CPU for a call (µs) | 15.5, 15.7, 16.4 | 15.9, 16.3, 16.3 |
| One at a time, on a million keys | 17.7, 16.7, 21.2 | 19.3, 18.3, 17.7 |
| One at a time, on one key | 12.3, 11.4, 14.0 | 13.6, 13.4, 12.6 |
| Pipelines of 16, on a million keys | 17.8, 17.5, 21.4 | 20.4, 19.6, 19.7 |
| Pipelines of 16, on one key | 3.6, 3.5, 4.0 | 4.1, 3.6, 3.6 |

So those fixes cost nothing that shows. But both rows for one key are well below [the 20 and 10 from before D25](D14-a-pipeline-in-a-cut-undoes-a-sale.md#cost), on another day.

The last fixes were measured likewise, with cbe2ef68 and e62d196b in turn. No run had an error or a wrong answer, and every pair of ranges overlaps.

| | Before | After |
|---|---|---|
| Writes' p99 (ms) | 9.5, 8.5, 8.2 | 7.9, 8.7, 7.6 |
| Their median | 5.0, 5.0, 5.0 | 4.9, 5.2, 4.8 |
| Servers' CPU for a call (µs) | 16.4, 16.4, 16.4 | 16.3, 16.3, 16.4 |
| One at a time, on a million keys | 21.2, 18.3, 19.0 | 18.7, 17.6, 18.7 |
| One at a time, on one key | 12.5, 12.1, 13.2 | 12.6, 12.8, 11.9 |
| Pipelines of 16, on a million keys | 18.5, 18.9, 19.2 | 18.9, 18.8, 18.9 |
| Pipelines of 16, on one key | 3.5, 3.8, 3.8 | 3.6, 3.9, 3.8 |

Between distant servers D25 was measured only once, on a busy machine: 300 connections on one key, over a round trip of 30 ms, made 2,250 writes a second where 0.8.0 made 3,800. The cost to `atomic` was not measured.

## Availability, formats and protocols

| Fix | Cost |
|---|---|
| F10 | The wait above. Before, only that server's own groups waited |
| F31 | Terms have IDs: 9 bytes an append, and about 20 a log record. A cold start from disks of two histories waits for a rescue |
| F2 | A replica that is behind may copy itself to `orphans` before it catches up, and waits if there is no room |
| F3, F9, T7, T19, R40 | Feature level 8. Up to 1 MiB of outcomes in each group's state |
| T22 | A write to several keys in a hold's last 600 ms takes one more round trip |
| F42 | On full disks, an outage can lengthen a hold by a minute more |
| E30, E32 | A change of members waits for the slowest that stays |
| D25 | A command waits for a running write to its key |
| D27, D28 | A command waits for a long `DEL`. A live client's write to a busy key can be refused after a pause of the gateway, or while its budget of rows is spent |
| F45, F59 | A server that has lost two parts of its directory, or a file of a linked log, confirms no write until it is restarted |
| F61 | A thread renews the files' times. On a frozen disk, even an idle server cannot be killed until the thaw |
| E37, E39 | A growing group may commit on two disks until its fifth member works. Up to 128 MiB of moved rows wait in memory on a full disk |
| D28, D33, D34, D37 | **Three outages at a gateway that these fixes caused:** D39, D40, and D38 for near clients. They stay, since the alternative is a lost sale. Far clients that half-close are mostly refused on a busy key |
| F55 | After a refill from leaves with no record, callers' new request IDs are *unknown* there for ten minutes. That bar spreads through a backup, and a second rescue does not cover the IDs that the library dates past it. Before, all those keys were lost |
| E44, E45, F59 | Frequent checkpoints begin 16 MiB before the reserve. Padded room files at level 8. A new file, `log.end` |
| R47 | At level 6, each instant takes 100 ms longer |
| T7, T25 | Feature level 8: up to three bytes a hold |
| R34, R45 | The `restore` of 0.5.0 to 0.7.0 is refused at level 8. A follower of 0.7.0 does not count for `status` |
| J10, R40 | `init` waits for both families of a name. 1,000 restores in ten minutes |

## Testers of 0.8.0

| Part | Fixes that held | Found |
|---|---|---|
| A record against every promise: 4.7M calls, 303 faults | D16 to D21, D23, D24, V13 to V18, R36 to R39, R41 to R44, U14, Z5, Z9, Y7. Not tried: V12, R28, and U16 without a thread | D25 |
| Holds, full disks and members | T16 to T18, E4, E5, E12, E14. T21 and E3 were hardly reached | E32 to E34, E38, T23 |
| Rescue, damage and addresses | F10's store, F19, F25, J7, J8 | F36, F40, F43, F44, J10 |

One lead was cleared afterwards. A given-up pipeline in short segments, over a link with 4 or 40 ms of round trip, undid no sale in 48 rounds.

## Testers of these fixes

| Part | What held | Found | Not tried |
|---|---|---|---|
| Holds and the gateway | 3,748 sets of holds under moves and kills; 5,512 given-up writes; upgrades from both releases | D26, T25 to T27 | T23 by itself, T24, five replicas |
| Old disks and forks | 11 of 14 forks; 0.8.0 and back under 55 faults | F32, F37, F38, and a case that the manual lacked | F2, F10 and F36, which its build lacked. J7, J10, F9's choice, E38, E11 |
| Members and zones | E15, E30, E31, E33, E34; an upgrade from 0.8.0 | E36, E37 | E35, most of E16 |
| Damage, files and restores | 38 rescues against an exact model; the way back to both releases; 1,030 restores; round trips of 3 s | F45 to F47 | F41, F42, R34's race, Z6's quota |

`Permissions.EverythingWithinAClientsReachHasBeenDecided` found one more fault of the fixes. `rescue` passes on F3's outcomes and F9's stamps, which an operator's certificate was not allowed to send. It now is.

## Later testers

Four tried ef5fecf1, and with it the fixes that nobody had tried.

| Part | What held | Found | Hardly reached |
|---|---|---|---|
| A record against every promise: 4.4M calls, 362 faults | D26, T23 to T27, V12, R28 | D27 to D30 | B10, K11, O14; V12 with restored memory |
| Old disks, forks and members | F2, F10 and its remedies, F32, F36 to F38, E36, E38, J10 | F2's copy filled holes | E11, E35, J7 |
| Rescue and files | 60 of 62 rescues were exact, also over TLS; F9, F45 to F47 | F49, F55, a sibling of F46 | F42 |
| The manual, through an upgrade from 0.7.0 | Upgrades, the way back, takeovers, the printed remedies | R45, Y8 to Y10 | The package, containers |

Nine more tried the fixes of those finds, each the latest form.

| Fix | Outcome |
|---|---|
| D27 to D29, R34 | Three testers in turn found six more ways to undo a sale, and four regressions. Left: D28's rest, D31 and the refusals above. A fourth found nothing in the last form |
| T7, T25 | Programs of 0.4.0, 0.7.0 and 0.8.0 read the new leaves, and 15,000 sets of holds stayed whole. T25 has a rest |
| E37, E39, F44, F45, F49, F51 | Held, but for F59 to F61. Their fixes held in turn, but for folders' times and a frozen disk. That tester also found E41 |
| F55 | It lent an old leaf, which is mended. F44's new field was not allowed to an operator, so a rescue over TLS never ended; that is mended too |
| F2's rest | Held |
| F47's rest, F48 | **Each gave wrong rows or lost sales, and was undone** |
| F32's rest | Held. `backup-orphans` now exits with code 2 for another cluster's store that has no note |

## The last testers

Three tried d67c05cc.

| Part | What held | Found |
|---|---|---|
| A record against every promise: 4.9M calls, 819 faults | T28, F50, and 16 promises that earlier records had left out | E49, E50 |
| Clients and connectors | The libraries' given-up writes; four Redis clients; programs of 0.7.0 | D32 to D36, and a wider D25 |
| The operator's tools | 59 upgrades beside a standby; F55 in 115 rescues; E40's refusal | R47, E45 to E48 |

Nine more tried the fixes that followed.

| Fix | Outcome |
|---|---|
| E44 | Two regressions: a disk without inodes, and a pause on a small log disk. Both are mended; no tester has tried the second mending |
| F59 | A regression and two holes. They are mended but for a second mistaken start, and the mending held |
| E41, E45 to E47, R47, R46, E49, F47, F62 | Held. F47 has a further rest. R47's own trigger was rerun only by the one who fixed it |
| E42, E43 | Only one light run on real processes, which did not reach E42's question |
| F55 | Two regressions and two gaps were mended. That mending caused the two faults under [its cost](#availability-formats-and-protocols), which are open |
| T7 | No hold ended early. Its rest is wider than was thought |
| D25, D28, D30 to D35, D37 | No tester then lost a sale but within D25 and D36. Five regressions were mended, two of them only in part (D39, D40), and a third was found (D38). Mending them showed D37 |

The gateway's order has now been patched over a dozen times, and most patches bred a refusal or a queue. It needs a new design, which was not attempted.

## The checks of d67c05cc

| Check | Result |
|---|---|
| The 130 scripts that showed the bugs of 0.7.0 | 126 pass, and none shows its bug. Three of those could be set up only at a second try. D12's two, J3's and E13's could not be set up |
| [10,000 new seeds](../measurements/seeds-of-0.9.0.md) | Five failed, none with a loss or a wrong answer. Two are new bugs, E42 and E43 |
| `scripts/demo` | Passes |
| `tools/promises/all`, run once by somebody who wrote no fix, with upgrades from 0.7.0 and 0.8.0 | **It exited with code 1.** In 25 runs, 34M calls and 1,067 faults, 107 of 110 promises held. No answer was wrong, and nothing was lost but what a rescue gave up |

| Broken | Why |
|---|---|
| I3 | Only in the two waits that the manual admits |
| I2, in `rescue` 761519 | 180 writes were *unknown* after the last fault. The check backdates some request IDs by almost ten minutes, so to before the rescue, which bars them. The manual says so, and the check has no such excuse. 171 were traced to a revived group, and 9 were not traced |
| G52, in the same run | A `verify` ran in the middle of a rescue, and found one range with no owner and one with two. The rescue then named the first as lost, and every later `verify` passed. It should not advise a rescue while one is running |

The one who ran it takes the last two for faults of the check. It has not been changed, so they can show again.

One full run of the tests, on 83d033c2, failed a test under the thread sanitizer: `test_two_servers_fail_at_once[dead empty]`. The benchmark's first read was refused after its 3 s, before any fault. The scripts and seeds above ran beside it, with three times as much work as cores, and the load before that read had stood still for whole seconds. Nothing more was traced, and the test is unchanged.

## The checks after the last fixes

The full CI passed on e62d196b, with its 4,096 seeds. Only tests and documents changed after that. The 130 scripts, the 10,000 new seeds and the demo were not run again.

The changed tests were run beside the outside check, with five times as much work as cores. One unchanged test in the same files then failed: `test_a_slow_disk_is_relieved_of_its_groups` waited in vain for the slow server to give up its group. It was not traced. It had passed in that CI, and passed its one rerun.

Somebody who wrote no fix ran `tools/promises/all` on e62d196b. **It was stopped unfinished, and would have exited with code 1.** In the 23 of 25 runs that were reported, with 34M calls and 987 faults, 108 of 110 promises held, and no answer was wrong. I3 broke only in the admitted waits. I2 broke as before, in `rescue` 914701: 125 calls failed, and those that were looked at had IDs backdated to before the rescue. The two upgrades from 0.8.0, the control and half of the falsified answers were not in that report.

## Replaced tests

A reader who had written none of them checked each. Most were as strict, or weaker only because F10's wait or D25's order forces it. These were weaker without need:

| Test | |
|---|---|
| The rests of F3 and F9 had lost their expected failures | Put back |
| No test aimed at an identity from group 0's checkpoint | Added |
| The outside check excused a probe that was never sent | Undone. Probes are always sent |
| Its `blackout_loses_one` let groups wait for any cause | Mended |
| R18's test did not assert that its keys moved | Mended |

Three more were changed later, and read by somebody else: the crash test's quarantine, the deleted directory's, and the upgrade's holds. So was [a takeover's story](../takeovers.md#a-story-that-cut-too-soon).

The tests that the later fixes replaced were each read by a tester. Four were weaker than they had to be: the order of overlapping commands, an old restore beside a feeder, a pause beside a dead member, and the guide's commands. They were made stricter as that reader asked, and not read again.
The simulator [no longer harms two disks while a third member is demoted](a-third-failure-among-five-replicas.md). A reader agreed that this is beyond the promise. The README keeps the case, under E11.

Of the last fixes' tests, another person read F59's replacement and added a check of reads, found the stories of E42 and E43 stricter than the seeds that they replace, and three of the gateway's stricter too. One author had dropped the word `STALE` from a test that failed once in ten. Somebody else traced that to the set-up, and put the word back. Nobody else read the four expected failures of F47, F55, T7 and R46 that became ordinary tests.

## Leads that were not traced

- Three disks of 160 MiB with 45 MB of rows refused writes for five minutes, before E44 was fixed. They are far below the guide's size.
- Twice, with servers of 0.7.0, a majority that was lost while groups were being founded left those without a leader after a rescue. Over 55 runs on 0.9.0 did not.
- With the logs used up, the first note of `status` still says to check the network (E40).
- After going back to snapshots and to the program of 0.7.0, which no guide describes, a new follower stores no instant in its old folder.
- A pause inside the gateway's `serve_fairly` may date a sale too early, and a write that a reservation defers may lose its place. Neither could be shown.
- On work in progress, `passing-faults` 36 saw a hold 40 ms after its end, and 24 lost a token.
- The large test of resizing had 781 calls refused as an overload, on a machine with three times as much work as cores.
- A third zone whose only disk is too small keeps the cluster unhealthy.
- A client's call once reached no server for 250 ms in a story, though its home was up ([T28](T28-a-second-run-times-out.md)).
- A draft of a test read a key in a loop, behind a `DEL` that was refused as too long. One run ended as if the key had gone, in the second in which it was interrupted. Nine runs to repeat that, with millions of reads, did not.
- Twice on a very busy machine, a tester's set-up saw a group not commit for 19 s, or have no leader for 27 s. No logs were kept.
