# T3: one slow wall clock lengthened holds at every move

**Status: fixed.** Wall clocks may only narrow what a move has measured.

## How it showed

A tester who checked a record of calls set one of three wall clocks back by a second, while its kernel still said that it was synchronised. Each move added that second to the holds.

## Cause

`shift_for` replaced the measured shift, a few milliseconds, by one that went by the slowest clock which claimed to be synchronised.

## Fix

It takes the lesser of the two. The measured shift is what unsynchronised groups use, so it never ends a hold early.

## Test

`MovedHold.GainsNothingFromOneSlowClockThatClaimsToBeSynchronised` failed before the fix. The tester's script passes.
