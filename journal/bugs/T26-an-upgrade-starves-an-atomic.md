# T26: during an upgrade from 0.7.0, holds that ended in turn starved an `atomic`

**Status: fixed,** by taking back part of [T20's guard](T20-holds-keep-old-faults-during-an-upgrade.md).

## How it showed

A tester of holds upgraded two servers of three, and read a row in which three holds ended each second. Some calls were refused after 10 s.

## Cause

A new part had an old decider's attempt give way within 250 ms of any end. Ends under 500 ms apart left no gap.

## Fix

It gives way only if no other of its holds ends in the next three seconds, and not if one has just ended and another is about to.

A first attempt narrowed the margin as the call grew older. But the `began_ms` of 0.7.0 is the date of the caller's session, so nearly every call would have lost the guard.

## Test

`test_holds_that_end_in_turn_do_not_starve_an_old_decider` failed before the fix. The tester's script passed two runs of two. It had failed two of four.

## Cost

Where it no longer gives way, a decider of 0.7.0 can see holds half ended, as it does among its own kind. That is part of T20, and the case `old-decider-and-a-later-end` is expected to fail.
The bound is for each part. Seven or more new parts whose ends were evenly staggered could still leave no common gap. That has not been tried.
