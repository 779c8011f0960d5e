# A jump back that was followed, and its return, make holds end late

**Status: fixed.** With [measured time](../measured-time.md), a group's time never stands still for a wall clock. The rest describes release 0.4.0.

## How it showed

Found by a tester of the clocks, in the fix of [wrong-clocks](wrong-clocks-end-holds.md). All clocks went back by a minute, were followed, and returned. A hold from before ended 9 s late. Release 0.3.0 ended it on time.

## Cause

A group's time stands still while its clocks are behind it. Their return is a leap, and all of it that lies beyond the logged time counts as skipped, though some of that time has really passed.
A hold that was taken meanwhile is dated by the time that stood still, and does need the whole shift. Rows do not say when they were taken, so all are moved alike.

## Fix

The home measures the standstill by its monotonic clock, less a tenth for drift ([`leadership.h`](../../src/home/leadership.h)). A new hold counts from as much later, so all holds need the same shift,
and the leap or reset that ends the standstill takes that time from each. A new home begins the count again, which errs on the safe side.
While any member ignores a jump back, the home logs the time twice a second, so that the time for which the group was idle before the standstill counts too.

## Cost

Those entries, and one field in the entry of a reset. If a standstill ends only because the clocks catch up, a hold that was taken in it is late by the whole error, and not by what was left of that.

## Tests

Without either part of the fix, `DoubtfulTime.AFollowedJumpBackAndItsReturnLengthenNoHold` and `HoldsFromBeforeAndDuringAStandstill…` find their holds late. `KnownIssueAHoldEndsWhileItsGroupsTimeStandsStill` is expected to fail.

## After a wrong start

A tester of [the note of the clocks](wrong-clocks-end-holds.md#if-only-the-processes-restart) started all servers an hour fast, and corrected them by a restart. A new hold was accepted, and lasted an hour too long even after `reset-time`.
Before the note, that write was refused. The note is kept, since without it holds ended early. `DoubtfulTime.KnownIssueAHoldTakenAfterAWrongStart…` is expected to fail.

## The attempts that failed

Both remaining cases need every hold to go back by the whole jump: at the reset, or as soon as the jump is followed. With a reset that did so, the hold after the wrong start ended on time.
But `ResetAfterAWrongStart.TakesNoEarlierCorrectionBack`, `NorOneOfAboutItsOwnSize` and the story of the loaded row then had their holds shortened. Take a hold from before a power cut:

| Run | The power cut | The clocks then | The jump back of an hour | The hold must |
|---|---|---|---|---|
| A | Lasts a minute | Are an hour ahead | Corrects them | Keep its end |
| B | Lasts 61 minutes | Are right | Is a fault | Go back by an hour |

The servers see the same in both, so they take the safe side. A hold from after the power cut could go back in both, but a row does not say when it was taken. A date in every row would mend that. It changes the format of nodes, slices and backups, and was not tried.

**Letting the time run on.** The check of the promises saw holds 7.7 s late in a standstill of 8 s. So a home was made to log the standstill as it watched it, which needs no new entry.
After a jump back of an hour, a hold of 35 s then ended 4 s late, where it had not ended a minute later. But in run A the earlier hold ended early, since its end is right only if the time stands still until the clocks have caught up.
`ResetAfterAWrongStart.IsNotNeededForAnEarlierHold…` shows that. Even in run B a home may count only nine tenths, since its monotonic clock may be fast by a tenth and no other clock is right.

**The half second after a reset.** The same check saw holds up to 0.5 s late after `reset-time` had taken back a jump of 8 s. That is `kResetMarginMs` in [`hold_shift.cc`](../../src/group/hold_shift.cc): holds go back by half a second less than the time does.
A home was made to give that margin back, by adding it to the standstill that it logs. Of 360 late sightings there were then 4 in one run and none in another.
That change was not kept. It does not keep the promise, since the moments before a home notices the standstill go uncounted. And the margin is what keeps a reset from ending holds early: if the home's own clock is behind and its word of the others is old, it takes the jump back for larger than it is.
That last case was reasoned out, and not run.

## Attempt to break it

A tester of the clocks made ten random runs on real processes, of followed jumps either way, resets, restarts, reboots and pauses. None of 27,900 holds ended early.
Some were up to 31 s late, with clocks up to 40 s slow. Nobody checked that figure against the cost above.

## Known issue

If most of a group's clocks are set back for long enough to be followed, none of its holds ends until they return, catch up or the operator runs `reset-time`. Holds then last longer by a tenth of that time, and by all of it up to the latest change of home.
They also do if most of its machines are paused with their clocks. A seat then stays held for too long. Erase such a hold if it matters. After `reset-time` has taken back a jump, holds last half a second longer.
If all servers started with fast clocks, holds that are taken before `reset-time` last longer by that error too, so run it as soon as the clocks are right.
