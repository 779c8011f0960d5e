# `reset-time` shortened holds by taking back a true correction from long before

**Status: partly fixed.** A reset moves holds back only if it goes back beyond the end of the latest leap, or by at least half the sum of the leaps.

## How it showed

Found by a tester of the clocks, in the fix of [wrong-clocks](wrong-clocks-end-holds.md). The clocks had once been corrected by an hour. Later all servers started 60 s ahead, and were corrected and reset. A hold with 70 s left then had 11 s.

## Cause

A group remembers by how much it has moved its holds ahead, so that a reset can undo that. It cannot know that a leap was a true correction, so it kept that sum for ever, and spent it on an error that had moved no hold.

## Fix

A reset that is far smaller than the leaps, and stops short of them, is taken to mend some other error ([`hold_shift.cc`](../src/group/hold_shift.cc)). The tester's case also no longer arises if only the processes restart.

## Cost

After a large true correction, a later small jump that was followed, and is reset after more than its own length, leaves holds too long by that jump.

## Tests

Without the fix, `ResetAfterAWrongStart.TakesNoEarlierCorrectionBack` loses its hold. `KnownIssueTakesBackOneOfAboutItsOwnSize` is expected to fail.

## Known issue

If most of a group's machines reboot with clocks that are ahead, `roamtree reset-time` should give the holds that are left their time again. It does not if the group has followed a true correction ahead since its last reset,
and that was at most twice as large: those holds still end early, by up to the error. This needs the unlikely wrong start too, so correct a clock before you start its server.
