# Attempts to break measured time

**Decision.** A model that had written none of the new code for time read it, and tried each idea as a story, then as a random storm, and some on the real programs.
Four attempts ended a hold early at feature level 4, by 50 to 700 ms: one in anchoring and three in moves. All four are mended, and the storm is now the test `ClockStorm.*`.
Two more ended one early below level 4, by up to 5 s, and two made one late. One of the two is mended, and the other three remain, as stated limits.
No attempt with a step of a wall clock ended a hold early at level 4, and none left holds unavailable.
The changed tests are as strict about early ends as before, or stricter. Some are looser about late ones.

## What ended a hold early

| Attempt | Early by | Why | Now |
|---|---|---|---|
| The home is frozen with its clocks, runs for 50 to 200 µs, and is frozen again | 170 ms | It had asked for round trips. A later packet with no echo raised a clock's lower bound above its old upper bound, so both followers were anchored ahead | Mended: `StutteringHome.*` |
| A hold moves to a group with one follower paused and the other silent. All clocks are right and synchronised | 594 ms | The target went by the earlier of its two votes. The third returned, and sided with the later | Mended: `MovedHold.NorBesideAPausedAndASilentMember` |
| 40 moves there and back, between groups whose wall clocks are 15 ms apart | 428 ms, without bound | Wall clocks decided only when that shortened the hold, so their errors never cancelled | Mended: `MovedHold.LosesNoMoreOverManyMovesThanOverOne` |
| The storm: a hold moves to a group whose last stamp was reckoned over paused members | 51 ms | That stamp was 120 ms beyond every vote. A write allowed for it, and a move did not | Mended |
| Below level 4, two members are paused for 5 s in turn, and one then reboots with a *right* clock | 5 s | Offsets are zero, so its vote jumps to the wall clock | [Mended later](../anchors-during-an-upgrade.md) |
| The storm below level 4, with no reboot: 6 of about 80 seeds | 8 to 672 ms | By reading only: a vote that is over a second ahead dates no hold, though it may be the one that confirmed the call | Mended: while clocks are that far apart, calls wait for every member (`InAnUpgrade/ClockStorm.*`) |

The simulator's kind `wrong-clocks` had found the first, and none of those in moves. The storm differs in three ways: most pauses are too short for an election, faults come 20 µs to 500 ms apart, and every seat is asked for again every few milliseconds.
With the first code for moves, 6 of its 24 seeds fail. With the mended code, all of 488 seeds passed.

## What made a hold late

| Attempt | Late by | Why |
|---|---|---|
| A group follows a jump of an hour, loads one hold, takes a hold of 30 s, and is reset. Also on the real programs | An hour | A loaded row must keep its Unix time, and rows do not say which were loaded. So none moves back |
| An `atomic` over two groups whose times are 0.8 s apart | 807 ms | Its holds get one end, the later |

## What failed

| Attempt | Result |
|---|---|
| An intent with a hold is relabelled before its decision, before its resolution, or by `reset-time`; or moves to a group that is ahead | On time |
| A demotion, a jump of an hour and a reboot, and then the demoted member's return | Late only by the outage |
| A rescue by a server that has rebooted an hour ahead | Late only by the outage |
| Three new members, five minutes ahead, replace all three in turn | On time |
| After a power cut, a member that is heard but hears nothing can get no anchor, and a change of members waits for anchors | It was replaced all the same |
| 30 reboots in turn, each with a clock 15 ms further behind | 59 ms late |
| Each member in turn resumes a clock note after its monotonic clock has gained an hour | On time. Two at once would be two fast clocks; that was not run |
| Real programs: holds of `atomic`, `touch` and `claim` through a jump of a day, reboots of three, two and one with wrong clocks, and a reset | 3 s late in all |
| Real programs: a rolling upgrade from 0.4.0 in which every server reboots, while a client of 0.4.0 contends for a seat | Never early, and no gap over 0.3 s |
| The same with no reboot, after a jump of ±5 s or ±1 h | Never early. Holds waited, and ended 4 to 9 s late, until the upgrade was finished |

Two first versions proved nothing. The silent member was cut off, and took longer to reconnect than the home's patience, so its packets are now held instead. The intent moved between groups on the same three servers, whose times could not differ.

One schedule was only reasoned about. A new home that gets a packet from before its sender's pause may log too small a synchronised lead, and a power cut would then have to come before the next packet.

## The changed tests

- Every story at level 3 or above that asserted no early end still does, at the same moment. Those at level 2 went with the programs that they served. Most have a counterpart in `TimeInAnUpgrade.*`, but not those in which two members reboot after a jump, which is the stated limit.
- The simulator and the outside check no longer excuse an early end after a wrong clock, but for loaded rows.
- The simulator checked lateness exactly while wall clocks were right. It now excuses all lateness in the fifth of its seeds that have no time daemon, and elsewhere the time that any one machine has lost.
- The outside check excuses a whole fault if any machine reboots in it without synchronised clocks, and 300 ms during a brief jump. So it does not check that the reboot of one machine loses no time. Stories do.
- Twenty rows of the list of promises had been deleted by accident, and are back.
- The gateway's fuzzer lets more commands close a connection, and exactly those that the new rule names. As before, it does not check that they must.
