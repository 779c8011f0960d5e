# wrong-clocks: holds ended early if most of a group's clocks stayed wrong

**Status: fixed.** [Measured time](../measured-time.md) counts an outage only if synchronised clocks vouch for it, so wrong ones end no hold unless most kernels falsely call them synchronised. The rest describes release 0.4.0.

## How it showed

Found by the audit before this round, and again by the check of the promises.

- Two of three clocks jumped ahead and stayed so for ten minutes. The holds that had been taken before ended sooner by as much.
- Most clocks were slow when a hold was taken, as after a start with no time daemon, and were then corrected.

## Cause

A time to live is a length of time, but a row stores the wall-clock time at which it ends. A jump that was followed counted as time that had passed, though each server's monotonic clock showed that none had.

## Fix

- A server's packets tell which times its clock has skipped (`guarded_clock.h`). Its peers measure what it skips across a restart.
- The home works out the majority's time with and without those ([`member_clocks.h`](../../src/home/time/member_clocks.h)). If the two differ, it stamps nothing until it has logged the leap. A new home finds the same leap, so none is lost or logged twice.
- The group also logs the *lead* of any member whose clock is ahead of its time, and that counts as skipped. The simulator found the need for it: the time passed through all that one clock had skipped, and then a second such clock returned from a partition, or joined the group.
- After a leap the group rewrites its holds, at most 32 leaves in an entry ([`hold_shift.h`](../../src/group/hold_shift.h)). How far it has got is part of its saved state, so snapshots, restarts and rescues carry on from there.
  Mirrors get each row as an ordinary change, and a read of a hold that seems overdue waits until it has been moved.
- `reset-time` moves the holds back, but no further than they were moved ahead, and [only if it fits the leaps](a-reset-shortens-holds.md). Nothing is stamped until a reset has been applied, since the simulator found a leap that was missed in between.
- Holds move only between groups whose times agree to within a second, and not for 10 s after either has shifted its holds ([`receiver.cc`](../../src/home/move/receiver.cc)).
  A review of the fix found that a hold could otherwise miss a leap of up to 10 s, or be moved by one twice, or leave a group that was ahead and so escape the reset.

A time of the group's own that never leaps would need no rewriting. But every row, slice, mirror, reply and backup would then need converting, by older programs too.

## Cost

- While a group rewrites its holds, the calls that take or meet a hold wait, and so do loads. Other calls are served. With two million holds on three servers, 170,000 in a group, the longest wait was 1.7 s on one overloaded machine. It grows with a group's holds, and was not measured with more than fit in memory.
- A hold's `expires_at` changes at a leap. The recorded result of a retry, and a backup from before the leap, keep the old time. A restored row ends at the time in its backup.
- Holds last longer where the measure errs: by the pause, if most of a group's machines are paused with their clocks; by [part of the time](holds-are-late-around-leaps.md) for which the clocks were behind the group's logged time; by up to the error, if one is put right while another member is down;
  and after a reset, by a second and [the outages since the leap](a-reset-shortens-holds.md#cost).
- No keys move to a group whose time is over a second ahead of their own group's. That bound was 10 s.
- Three new kinds of entry, from feature level 3, and one new field in packets between servers, which is absent while all is well.

## What cannot be fixed

Take a hold of an hour, and cut the power to all of its group's voters.

| Run | The machines start | Their clocks | The hold must |
|---|---|---|---|
| A | Two hours later | Are right | Have ended |
| B | A minute later | Are 119 minutes ahead | Still stand |

In both runs the disks hold the same bytes, the wall clocks say the same, the monotonic clocks begin anew, and the same packets arrive. So the servers do the same in both, and are wrong in one.
They go by their clocks, since the other choice would lengthen every hold by every outage. It makes no difference if one member is left running out of reach: in run A it may be gone for good, and the other two must not wait for it.

Below feature level 3, an older program may lead the group or make its majority, and it follows any jump. Servers that all run this program [put off following](a-jump-ends-holds-during-an-upgrade.md) until the group's holds have ended,
and refuse new ones for as long as the longest lasts.

A jump that the servers had seen before the power was cut [is kept on their disks](a-power-cut-after-a-correction.md), so it is not this case.

## If only the processes restart

The machine's monotonic clock then carries on, so the two runs do differ. A server keeps a note of its last reading of both clocks, and of its recent leaps, beside its [restart token](H10-restart-waits-for-a-dead-server.md).
The next process goes on guarding from there. That costs ten small writes a second to tmpfs, and restarting all servers no longer makes them follow a corrected clock: `reset-time` does.

Without the note, `DoubtfulTime.ProcessesThatAllRestartDuringAJumpEndNoHold`, the story after it and `test_so_is_one_in_which_every_process_restarts` lose their hold.
The older stories in which a server starts with a wrong clock now drop the note, so that they still test a start that has nothing else to go by.
Somebody else checked that. Those stories give their servers just what they had before there was a note, and none of their checks changed. They also pass with the note kept, and no other older story of the clocks needs it to pass.
But none of them then tested a rolling restart of the processes alone, so `DoubtfulTime.ARollingRestartOfTheProcessesAlone…` now does.

## Tests

Without the fix, `DoubtfulTime.ALastingJumpOfMostClocksEndsNoHoldEarly` loses its hold, and the stories `NorDoes…` after it vary that. `EveryHoldIsShiftedOnceThoughTheHomeDiesHalfWay` and `ExpiryTest.HoldsKeepTheirTimeLeft…` test the rewriting,
and `WrongTime.NorAreTheyIfItIsOnlySecondsAhead` and the two after it the moves. The simulator's `followed-jumps` checks that no hold ends over a second early. `DoubtfulTime.KnownIssueClocksThatAreAheadWhenAllStart…` is run B, and is expected to fail. So is `BeforeTheUpgradeIsFinished.KnownIssueAHoldOutlastsAJump…`.

## Replaced tests

`WrongTime.TheOperatorSetsItBack…`, `TheOperatorHasEveryServerFollowACorrectionAtOnce` and `test_the_way_back_from_a_jump_that_was_followed` required a hold of an hour to end at a jump, which is this bug.
They now require it to keep its time. Where they check that an ended hold does not return, they use one that has really ended.
The simulator's last stage stepped only the wall clocks past the last hold. It now steps the monotonic ones too, if servers guard against jumps.

Somebody who wrote none of these changes read them. Each replaced demand was for the bug or for the refusal that L9's first fix made, and the new ones are as tight, as is the simulator's last stage. Three checks had been lost, and are back:

- A hold that has really ended proves less than one that a wrong time ended, whose end lies ahead again after the reset. `ResetAfterAWrongStart.BringsBackNoHoldThatEndedEarly` has one of those.
- `WrongTime.ABriefJumpIsHarmless…` no longer took a hold after the clocks had come back.
- Nothing checked the advice that comes with a refused hold. `AFastClockMakesNoHoldLastLong…` now does.

That story, `SoDoesOneTakenBeforeTheHomeHasHeard…` and `AfterALargeCorrectionHoldsAreRefused…` had also changed: they now require a hold that keeps its time, where they required a refusal or a later date.
The same reader undid the parts of the fix one at a time. Each of the three stories of moves, and that of the partition, fails without its own part and with any other of those four undone it passes. With no leap logged, 21 stories fail.
Three stories each passed with their own rule undone, so other tests now guard those rules, and each was seen to fail without its own: `NorDoesOneThatIsPutRightByAReboot…` (a lead that was put right),
`GuardedClockTest.WaitsForAWitnessForAsLongAsNoGroupHasALeader` (the wait for a leader), and `PeerClockTest.MeasuresWhatAPeersClockSkipsInAReboot` with `GuardedClockTest.TellsOfWhatAWitnessSawItSkipInAReboot` (the measure across a restart).

## Attempt to break it

A tester of the clocks made five loaded runs on real processes, with followed jumps, moves, kills, cuts and resets. None of 26,500 holds ended over 50 ms early, though resets left some up to 14 s late.
The cases of L9 and L10 ended no hold early. Those of L27 kept their holds, which ended 3.6 and 6.3 s late. Directed cases found five faults:
[a jump in a pause](a-small-jump-is-followed-too-soon.md), [two restarts](two-restarts-forget-a-measured-jump.md), [a reset that shortens holds](a-reset-shortens-holds.md), [late holds](holds-are-late-around-leaps.md) and [a misstated time left](time-left-is-wrong-at-a-leap.md).
Nobody but their author has yet tried to break those fixes, or the note of the clocks.

## Known issue

If most of a group's machines reboot together with clocks that have gone ahead while they were down, and reach no server that kept running, they cannot tell that from a longer outage. The same holds for a restart where no restart token can be kept. Their holds then end early by the error, and those seats can be sold again.
Steps of up to a second also count as time that has passed (across a reboot, an eighth of the time that the server was away more), and so does any jump with `--clock-jump-wait 0`. This is unlikely with a time daemon that sets the clock before the server starts, so correct a clock before you start its server.
