# The outside check of 0.11.0

**Result.** [The last check](#the-last-check) is of the release as a whole. Before it, in 21 runs that passed, nothing was lost and no answer was wrong. Two others failed, both by a fault of the check.
Fifteen of them were made by `all`, in four parts, with 15.5 million calls under 475 faults. Each part exited with 0: 90 promises held, and 20 were not exercised. The control and the falsified answers failed, as they must.
The last five were of 80e43467. [Twelve more runs](#the-other-twelve-runs) found one fault, which is fixed. The machine had a load of 20 to 77.
Somebody who wrote none of the page files, the purchases, the gateway or the changes to calls made the runs, and read those changes.

| Run | Commit | Seed | Calls | Faults |
|---|---|---|---|---|
| `clean` | 47134cea | 173893 | 850,855 | 7 |
| `reshaped` | 47134cea | 483684 | 1,086,007 | 79 |
| `rescue` | 47134cea | 426204 | 895,363 | 2 |
| An upgrade from 0.8.0 | 47134cea | 525606 | 325,773 | 13 |
| `conversion`, from 0.8.0 | 47134cea | 770404 | 279,884 | 3 |
| `relayed` | f46d00db | 802807 | 1,834,290 | 86 |
| `witnessed` | f46d00db | 835121 | 1,456,520 | 40 |
| `five-relayed` | f46d00db | 829942 | 940,247 | 72 |
| `zones` | f46d00db | 212188 | 1,622,321 | 52 |
| An upgrade from 0.8.0, with TLS | f46d00db | 837774 | 343,760 | 13 |
| `damage` | 80e43467 | 592170 | 2,076,191 | 26 |
| `cold` | 80e43467 | 377331 | 789,414 | 56 |
| An upgrade from 0.8.0 | 80e43467 | 539828 | 339,312 | 13 |
| `conversion`, from 0.8.0 | 80e43467 | 193576 | 259,022 | 3 |
| `twins` | 80e43467 | 742646 | 2,370,944 | 10 |

The seven reproductions of slow disks, system limits, shared keys and a greedy client, P1 to P7, pass on 80e43467.

Six single runs came earlier, at 3,000 calls a second. With page files alone (b03ee6f5): `damage` with full disks and failing syncs 61641, `cold` 912041, `rescue` 236162, the upgrade 553085 and `conversion` 889427. With forwarded flat calls: relays and `storm` 246267.

`conversion` is new. It stops every server as soon as one has a draft of a page file, up to eight times, by kills and power cuts in turn. It catches conversions at their start, so their later steps rest on the store's crash test.

The simulator passed 2,648 new seeds: 1,024 from 65300001 before the purchases, 600 from 65400001 on 47134cea, and 1,024 from 65600001 on f46d00db. Five kinds of run with rescues or old disks passed 32 seeds each, before the purchases. That is short of the 10,000 that were wanted.

Falsifying the answers of `clean` took 14 minutes on the busy machine, since it is done one at a time.

## The other twelve runs

These came later, at a load of 110 to 310, with the first wrong clocks. Nothing was lost, and no answer was wrong. The simulator passed 1,024 more seeds, from 66000001, on 1087836a.

| Run | Commit | Seed | Calls | Faults | Broken |
|---|---|---|---|---|---|
| `sleepers` | 1087836a | 107183 | 2,450,441 | 301 | **W4.** A write was in doubt behind a refused read. [That is fixed](../pipelines-as-batches.md#a-batch-that-writes-begins-with-a-write) |
| `lasting` | 1087836a | 877583 | 2,863,193 | 13 | |
| `clocks` | 1087836a | 862955 | 1,812,359 | 26 | |
| `lying-clocks` | 1087836a | 458004 | 1,550,573 | 12 | |
| `no-daemon` | 1087836a | 927148 | 1,442,137 | 13 | |
| `restores` | 1087836a | 342402 | 389,475 | 1 | |
| `large` | 1087836a | 728199 | 1,076,812 | 75 | **I2.** Four reads were refused after the last fault |
| `resized` | ddc8f4cf | 443905 | 1,252,040 | 56 | |
| `limits` | ddc8f4cf | 375827 | 1,372,592 | 9 | |
| `single` | ddc8f4cf | 834022 | 3,675,681 | 34 | |
| `five` | ddc8f4cf | 671780 | 837,955 | 11 | |
| `three` | ddc8f4cf | 945178 | 2,021,933 | 58 | |

The four reads of `large` waited behind a write that was refused after 4.3 s, at a gateway whose median was then 1 to 3 s. The manual says that both are refused then.
The same traffic, with no faults and on ten idle cores, had a median of 6 ms at most at that gateway. So the crowded machine is the likely cause.

Two more runs shared half a minute in which 200 to 650 threads were runnable on 22 cores, and a server took 3.8 s to start. An upgrade from 0.8.0 (720933) stalled keys for up to 22 s, and broke O3 and G50. Interrupted restores with a standby (644294) broke G50 once.
No answer was wrong. On ten idle cores the same upgrade passed, and that step's longest stall was 0.03 s.

## The last check

It was of b7da630a, on 32 cores, with the whole of `all`, the seven reproductions and 10,000 new seeds from 67000001 side by side. P1 to P7 passed.

**`all` found no loss and no wrong answer, but did not pass.** Its 25 runs made 34.4 million calls under 1,085 faults, with three upgrades from 0.8.0. Twenty-four passed, `sleepers` and `large` among them.

`conversion` (144419) broke G50, with four findings at one moment. After the eighth interruption of all servers, `status` said healthy, and a write of the key in the first finding succeeded 0.05 s later.
But a read of it was refused 0.7 s after that, at the same instant as a write on its gateway that had been sent during the outage. A gateway refuses what waits behind a refusal, and the check counts that as a stall. The check has not been changed, and the run was not repeated.

The other 109 promises held, and the control and every falsified answer failed, as they must. It all took 21 minutes.

**Of the seeds, 9,996 passed,** and they reached all 344 rare paths. None of the four failures lost a write, and none is fixed.

### Seed 67000886

It fails at its last step: `verify` cannot vouch for one replica of group 5, which is behind for the last 30 s. Every answer was right, and every key had been read and written after the faults.
That group's room for request IDs, which the simulator shrinks, is full. Slices of branches are offered to it all the same, and it refuses 1,475 of them in the run. Each refusal is a log entry with the whole slice, and each offer seals its keys for a moment.
Its leader sends that replica a steady 280 kB/s with no client at work, so those entries are probably what keeps it behind. On 1087836a the seed fails with the same sentence, for another group.

**That is open,** and in the README. The target should decline when it is asked, before the seal, or the source should wait after such a refusal. Neither has been tried. To see it, run `roamtree-sim --seed 67000886 --probes`.

### Seed 67003951

It fails at its last step too. A server is lost for good, and the planner is still moving replicas when `verify` runs. That rightly says that it has left out two copies, and the simulator takes that for a failure. Every answer was right.
Replicas had been moving for at least 18 s, and it is not known when they would have come to rest. The seed passes on 1087836a, which takes another course.

### Seed 67007021

An `atomic` of two gets, in one group, found holds 3.2 ms after their end. It began at 6.162 s, and its entry was stamped 6.151. The entries around it were 11 to 22 ms behind their calls' starts, after several restarts and a power cut.
So the group's time was behind the right one. Why it was has not been traced. The history is linearizable, and the guarantee of 100 ms held, but [the manual](../../docs/time.md#when-a-hold-ends) says that a write finds a hold absent from its expiry time on.
**That is open,** and in the README. The seed passes on 1087836a, which takes another course; the code that keeps a group's time is the same there.

### Seed 67008878

A group stopped until a rescue. It was changing a member, and one of its four replicas had just been rebuilt from a snapshot. Another's disk was then rolled back, while a third lost its power.
`status` called the first two copies doubtful, and asked for the rescue. Whether the rebuilt one had to count as doubtful has not been traced. The history is linearizable. It takes several faults at once, and stays open.

## The two failures among the first runs

| Run | What broke | Who was wrong |
|---|---|---|
| The first `conversion`, 543999 | Nothing was sold, and no watch was in force | The new fault, which never started the new release's clients |
| `reshaped` with the new gateway, 819403 | W4: several writes of one pipeline got `UNKNOWN` | The check. A batch is in doubt as a whole, which the changelog announces. [Its new form](eased-tests.md#tests-that-0110-changed) had a second reader |

## What reading found

No way to lose or repeat a write was found in these:

| Change | What was looked for |
|---|---|
| Page files | The order of syncs; reuse of segments and holes beside readers, copies and a salvage; a conversion that is killed or runs out of room; the identity's gate |
| Joint attempts and shared prepares | A record that is resolved before its members are in it; a parked write that is logged; sharers with a key in common |
| Claims that pass full leaves | That replicas with other leaves in memory stop at the same place |
| Held and forwarded flat calls | A witness's word for another group; a client that poses as a forwarder |
| Flat writes that can be given up, windows, relays, takeovers | A refused write that can still leave |
| The gateway's batches and transactions | The order of a batch whose step fails; a commit that is in doubt. This reading missed [a refusal before a write in doubt](#the-other-twelve-runs) |
| Its sequencer, queues and scripts | A cover that keeps an expiry time; peers that can undo each other; a conflict whose record lacks its expiry; a script that reaches a command with a request ID or bounds |
| Hot keys that go first, and packed commit records | A retry in another order; a record that is read while the next is unpacked; an order that differs between replicas |
| The lanes of a load, and the parts of a dump | One key in two lanes; parts that leave a gap |

A story found what reading had missed: [a salvage replayed a failed write with its decision](../bugs/F3-a-salvage-replays-before-it-mends.md#a-failed-write-was-replayed-with-its-decision), and doubted keys that were right.

## The open losses

Each has an expected failure and a line in the README. **Three can be reached by one ordinary fault,** and all of those need a write with no condition, through a gateway, that its client gives up.

| ID | What it takes |
|---|---|
| D22 | One cut of the network, behind a TCP proxy |
| D36 | One cut, with a packet lost as it ends, and no TLS |
| D25 | One cut, on a key that four clients write at that moment |
| T20 | No fault, but an upgrade from 0.8.0 that is under way, and a read within milliseconds of a hold's end. It is a wrong answer, and loses nothing |
| T7 | A wrong clock, and `reset-time` |
| F10, F48 | A start from snapshots, and a server that is down or returns with another disk |
| F3, F9, F44, F55 | A rescue, from copies that are all damaged or after a shrink |

A fix has been built for each of the first three, and each broke plain use: see [D22](../bugs/D22-a-pipeline-behind-a-proxy.md#the-refusal-was-tried), [D25](../bugs/D25-a-running-write-overtakes-a-sale.md#reads-and-an-attempt-at-the-rest) and [D36](../bugs/D36-a-close-that-is-lost-again.md). No other was tried.
The expected failures that sometimes pass all turn on timing, so they stay as they are.

[One rest of F55](../bugs/F55-leaves-without-their-record.md#a-rescue-that-is-cut-short) is fixed. F10, F3, F9, F44, F48, T7, T20 and the other rests of F55 were read again, and no new fix was built.

For F10, two more ideas were dropped on paper. To wait for a spare server only after a long outage, or only on files that show themselves to be copies, would each add a rule for the listed server. Neither helps against a server that joined later, which is likelier, and for which [no fix exists](../../docs/known-issues.md#a-move-that-only-an-unknown-server-knows-of).
