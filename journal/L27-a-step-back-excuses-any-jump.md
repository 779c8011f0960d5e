# L27: after the clocks were stepped back by seconds, a brief jump of two hours erased every hold

**Status: partly fixed.** A server whose clock is behind its groups' logged time follows a jump ahead at once only if that logged time is nearer to the new time than to the old.
So clocks that are far behind still follow a large jump.

## How it showed

Nine servers' clocks were stepped back by 3.6 s, and were then two hours ahead for 3 s. All nine followed the jump, and ten of ten holds of an hour were erased.

## Cause

A clock that is behind the logged time of all its groups is known to be slow, so a jump from there was taken for a correction, however far it went. The other servers then followed those that had.
Group 0 seldom logs a time, which shielded its members, and so every server of a cluster of three.

## Fix

`catches_up_with` in [`guarded_clock.cc`](../src/control/guarded_clock.cc) also bounds how far beyond the logged time the jump may go. So such a jump can end a hold early by less than the clocks had been behind, and no longer by any amount.
That is part of [what most clocks do if they stay wrong](wrong-clocks-end-holds.md). To follow only as far as the logged time would close it, but would stop holds for ten minutes after every start with no clock.

## Cost

The correction of a slow start is followed at once only if the error was over twice as long as the server's idlest group has been idle. Before, it had to be over once as long. Otherwise it is ignored for ten minutes, or until `roamtree reset-time`.

## Tests

Without the fix, `DoubtfulTime.ABriefJumpEndsNoHoldThoughTheClocksWereJustSteppedBack` lost its hold, and `GuardedClockTest.BeingALittleBehindEveryGroupExcusesNoLargeJump` followed the jump.
The case on real processes was not run again.

## Attempt to break it

By reading: the bound holds, and cannot be used twice in a row, since a clock that has followed is no longer behind. But it is only as small as the clocks' error.
If all servers start three hours slow, a jump to two hours ahead is followed at once, and erases every hold of an hour though it lasts 3 s. After a start with no clock at all, a jump of years is followed.
A story confirmed the first case, and is expected to fail: `DoubtfulTime.KnownIssueABriefJumpAfterASlowStartEndsHoldsEarly`. The servers see the same as after a true correction. The fix that is left is the one above, with its cost.

## Known issue

If most clocks are behind, as after a start of all servers with no clock, a jump ahead passes for their correction unless it overshoots by more than they were behind. However brief it is, holds then end early by the overshoot, and their seats can be sold again. It takes two faults of the clocks in a row; set the clocks before the servers start.
