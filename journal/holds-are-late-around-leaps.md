# A jump back that was followed, and its return, make holds end late

**Status: partly fixed.** The time for which a group's time stood still now counts towards its holds, once the clocks return or the operator resets it. No hold ends early by what is left.

## How it showed

Found by a tester of the clocks, in the fix of [wrong-clocks](wrong-clocks-end-holds.md). All clocks went back by a minute, were followed, and returned. A hold from before ended 9 s late. Release 0.3.0 ended it on time.

## Cause

A group's time stands still while its clocks are behind it. Their return is a leap, and all of it that lies beyond the logged time counts as skipped, though some of that time has really passed.
A hold that was taken meanwhile is dated by the time that stood still, and does need the whole shift. Rows do not say when they were taken, so all are moved alike.

## Fix

The home measures the standstill by its monotonic clock, less a tenth for drift ([`leadership.h`](../src/home/leadership.h)). A new hold counts from as much later, so all holds need the same shift,
and the leap or reset that ends the standstill takes that time from each. A new home begins the count again, which errs on the safe side.
While any member ignores a jump back, the home logs the time twice a second, so that the time for which the group was idle before the standstill counts too.

## Cost

Those entries, and one field in the entry of a reset. If a standstill ends only because the clocks catch up, a hold that was taken in it is late by the whole error, and not by what was left of that.

## Tests

Without either part of the fix, `DoubtfulTime.AFollowedJumpBackAndItsReturnLengthenNoHold` and `HoldsFromBeforeAndDuringAStandstill…` find their holds late. `KnownIssueAHoldEndsWhileItsGroupsTimeStandsStill` is expected to fail.

## After a wrong start

A tester of [the note of the clocks](wrong-clocks-end-holds.md#if-only-the-processes-restart) started all servers an hour fast, and corrected them by a restart. A new hold was accepted, and lasted an hour too long even after `reset-time`.
Before the note, that write was refused. The note is kept, since without it holds ended early. `DoubtfulTime.KnownIssueAHoldTakenAfterAWrongStart…` is expected to fail.

## The attempt that failed

Both remaining cases need every hold to go back by the whole jump: at the reset, or as soon as the jump is followed. With a reset that did so, the hold after the wrong start ended on time.
But `ResetAfterAWrongStart.TakesNoEarlierCorrectionBack`, `NorOneOfAboutItsOwnSize` and the story of the loaded row then had their holds shortened. Take a hold from before a power cut:

| Run | The power cut | The clocks then | The jump back of an hour | The hold must |
|---|---|---|---|---|
| A | Lasts a minute | Are an hour ahead | Corrects them | Keep its end |
| B | Lasts 61 minutes | Are right | Is a fault | Go back by an hour |

The servers see the same in both, so they take the safe side. A hold from after the power cut could go back in both, but a row does not say when it was taken. A date in every row would mend that, and was not tried.

## Known issue

If most of a group's clocks are set back for long enough to be followed, none of its holds ends until they return, catch up or the operator runs `reset-time`. Holds then last longer by a tenth of that time, and by all of it up to the latest change of home.
They also do if most of its machines are paused with their clocks. A seat then stays held for too long, but is not sold twice. Erase such a hold if it matters.
If all servers started with fast clocks, holds that are taken before `reset-time` last longer by that error too, so run it as soon as the clocks are right.
