# T1: a hold that had ended was made permanent while others moved in

**Status: fixed.** A write is admitted by the very time that its entry will find. `Leadership::time_ms` is that time, and `present_ms` is what time it is.

## How it showed

A tester of holds slowed the logs to 0.5 s a sync, and moved other holds into a group. A `touch` that began 0.4 s after a hold's end made it permanent, and an `insert` lost to it.

## Cause

While an adoption that owed time was in the log, entries were stamped with zero. But `time_ms` went on with the clocks, so the home believed that the write would find the hold ended, and logged it.

## Fix

One function, `stamp_ms`, gives both the stamp and the prediction. That also covers the start of a term and a relabelling. A stamp counts as reached only once its entry has been taken.
An unapplied adoption no longer stops the time: the stamp is less what it owes, which is at most 50 ms. To make the writes wait would have been right too, but overlapping adoptions could have held them up for long.

## Test

`MovedHold.DoesNotKeepOthersFromEndingWhileItsAdoptionIsBeingSaved` failed before the fix. The tester's script passes.
