# A jump back that was followed, and its return, make holds end late

**Status: open.** No hold ends early by it.

## How it showed

Found by a tester of the clocks, in the fix of [wrong-clocks](wrong-clocks-end-holds.md). All clocks went back by a minute, were followed, and returned. A hold from before ended 9 s late. Release 0.3.0 ended it on time.

## Cause

A group's time stands still while its clocks are behind it. Their return is a leap, and all of it that lies beyond the logged time counts as skipped, though some of that time has really passed.
A hold that was taken meanwhile is dated by the time that stood still, and does need the whole shift. Rows do not say when they were taken, so all are moved alike.

## A fix that is left

The group could log a leap back too, and move its holds back by it. That was not tried.

## Tests

`DoubtfulTime.KnownIssueAFollowedJumpBackAndItsReturnLengthenAHold` is expected to fail.

## After a wrong start

A tester of [the note of the clocks](wrong-clocks-end-holds.md#if-only-the-processes-restart) started all servers an hour fast, and corrected them by a restart. A new hold was accepted, and lasted an hour too long even after `reset-time`.
Before the note, that write was refused. The note is kept, since without it holds ended early. `DoubtfulTime.KnownIssueAHoldTakenAfterAWrongStart…` is expected to fail.

## Known issue

If most of a group's clocks are set back for long enough to be followed, and then return, its holds last longer by up to the error. So they do after a reset, by the time for which the group had logged nothing, and if most of its machines are paused with their clocks.
A seat then stays held for too long, but is not sold twice. Erase such a hold if it matters.
If all servers started with fast clocks, holds that are taken before `reset-time` last longer by that error too, so run it as soon as the clocks are right.
