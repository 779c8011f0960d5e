# L27: after the clocks were stepped back by seconds, a brief jump of two hours erased every hold

**Status: fixed.** A server whose clock is behind its groups' logged time follows a jump ahead at once only if that logged time is nearer to the new time than to the old.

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
The case on real processes was not run again, and nobody else has tried to break this fix.
