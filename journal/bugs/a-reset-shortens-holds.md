# `reset-time` shortened holds by taking back a true correction from long before

**Status: fixed.** A reset is taken to mend first whatever error may have come in unmeasured, and takes back a leap only with what is left.

## How it showed

Found by a tester of the clocks, in the fix of [wrong-clocks](wrong-clocks-end-holds.md). The clocks had once been corrected by an hour. Later all servers started 60 s ahead, and were corrected and reset. A hold with 70 s left then had 11 s.

## Cause

A group remembers by how much it has moved its holds ahead, so that a reset can undo that. It cannot know that a leap was a true correction, so it kept that sum for ever, and spent it on an error that had moved no hold.

## Fix

A reset that is far smaller than the leaps, and stops short of them, is taken to mend some other error ([`hold_shift.cc`](../../src/group/hold_shift.cc)). The tester's case also no longer arises if only the processes restart.

That left a wrong start of about the size of the old correction. An error can come in unmeasured wherever the group's time advances by over 1.5 s at once, since all its members may have rebooted meanwhile.
So the group adds up those *gaps* while it has holds, and a reset takes back a leap from before a gap only by as much as it exceeds them. To keep idleness from making gaps, the home logs the time twice a second.

A row that is loaded after a leap has the end that its caller gave, and a reset moved that back too. Such a load now makes the group forget its leaps.

A tester then moved such holds to another group, where the reset shortened them by the whole leap. So a slice now says how far a reset may move its holds, and the group that adopts them moves none further.

## Cost

- After a large true correction, a later small jump that was followed, and is reset after more than its own length, leaves holds too long by that jump.
- A reset leaves holds too long by the outages since the leap, and by the whole leap if holds have been loaded since into the group, or into one from which it took holds. The group cannot tell a true outage from a wrong start, nor one row's date from another's, so it takes the safe side.
- From a leap until the next reset, an idle group that has holds logs two entries a second. Two more numbers in its saved state and three in a slice, from feature level 3.

## Tests

Without the first fix, `ResetAfterAWrongStart.TakesNoEarlierCorrectionBack` lost its hold. `NorOneOfAboutItsOwnSize` does without the gaps, and `DoubtfulTime.AResetLeavesTheEndOfARowThatWasLoadedAfterTheJump` fails without the rule for loads.
`AReset.LeavesTheEndOfALoadedRowThatHasMoved…` fails if the adopting group ignores what the slice says.
`AResetTakesBackAJumpThoughAllHaveRebootedSince` bounds the cost, and fails if an idle group logs no time.

## Attempt to break it

A tester of the clocks ran loaded rows and wrong starts on real processes. All 200 holds that stayed in their group kept their ends. Those that had moved to another group lost the whole leap, in 4 runs of 4.
The rule for slices was added for that, and the moved holds then kept their ends in the tester's 2 runs.
