# T14: a skip of the home's clock lengthened a new hold

**Status: fixed.** An old vote no longer bears out the home's own when a hold is dated.

## How it showed

A tester of time made the home's monotonic clock skip by 0.7 s, and took a hold of 1 s. It lasted 1.7 s.

## Cause

The member that had not spoken since the skip was advanced by the home's clock, and so seemed to have skipped too. The two made a majority.

## Fix

To judge whether a vote has strayed, none is advanced by more than the youngest majority is, nor by over 100 ms. The hold then waits until the home has been anchored anew.

## Test

`RacingClock.LengthensNoHoldThatIsTakenJustAfterASkip` failed before the fix. The tester's script passes.

## Cost, and what is left

A hold that has waited for something else may also wait for a heartbeat, if none has come for 140 ms.
A skip *during* the confirming round trip is [T23](T23-a-skip-in-a-round-trip-lengthens-a-hold.md).
