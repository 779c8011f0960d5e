# L27: after the clocks were stepped back by seconds, a brief jump of two hours erased every hold

**Status: fixed.** A server whose clock is behind its groups' logged time follows a jump ahead at once only if that logged time is nearer to the new time than to the old.
A jump that is followed all the same [moves the ends of the holds](wrong-clocks-end-holds.md) with it.

## How it showed

Found by the check of the promises. Nine servers' clocks were stepped back by 3.6 s, and were then two hours ahead for 3 s. All nine followed the jump, and ten of ten holds of an hour were erased.

## Cause

A clock that is behind the logged time of all its groups is known to be slow, so a jump from there was taken for a correction, however far it went. The other servers then followed those that had.
Group 0 seldom logs a time, which shielded its members, and so every server of a cluster of three.

## Fix

`catches_up_with` in `guarded_clock.cc` also bounds how far beyond the logged time the jump may go.

A review of that fix found that the bound is only as small as the clocks' error. If all servers started three hours slow, a jump to two hours ahead was followed at once, and erased every hold of an hour though it lasted 3 s.
The servers see the same as after a true correction, so they still follow it. But the group now logs it as a leap, from its logged time, and no hold ends.

## Cost

The correction of a slow start is followed at once only if the error was over twice as long as the server's idlest group has been idle. Before, it had to be over once as long. Otherwise it is ignored for ten minutes, or until `roamtree reset-time`.
If a wrong jump has passed for a correction, the group is ahead until that command is run.

## Tests

Without the fix, `DoubtfulTime.ABriefJumpEndsNoHoldThoughTheClocksWereJustSteppedBack` lost its hold, and `GuardedClockTest.BeingALittleBehindEveryGroupExcusesNoLargeJump` followed the jump.
`DoubtfulTime.ABriefJumpAfterASlowStartEndsNoHold` lost its hold until groups logged their leaps. The case on real processes was not run again.

## Attempt to break it

The original case, with nine servers, now kept all ten holds, each on time. So did five runs in which all servers rebooted 20 s or three hours slow and were then corrected or briefly two hours ahead, one with restarts of the home; no hold ended early. In those, holds were late by about as long as the groups' time had stood still, which is a known issue.
