# V15: a watch's first batch missed a confirmed write

**Status: fixed.** What an earlier call has read never makes a later call's batch empty, nor finishes its first rows.

## How it showed

A tester of clients cancelled a watch's first step, sold a seat, and took the step again. The batch was in force and empty.

## Cause

`Watch::pause` counted reads from the latest call only once the watch had been in force, and an answer at a mark did not count them at all. Python handed over a first call's rows however old they were.

## Fix

Every call counts its own reads. An earlier call's mark gives an empty batch only if those reads found no change beyond it. In Python, rows that an earlier step read are not in force until one more call has caught up.
The same tester noted that a refusal which came between two calls failed the second, though the cluster had recovered. It is now dropped.

## Test

`WatchBeginning`: `TheReadsOfAResumeThatWasGivenUpDoNotMakeTheNextBatchEmpty` and `ARefusalThatCameBetweenCallsFailsNeither`; and `test_first_rows_that_a_cancelled_step_read_are_brought_up_to_date`. All fail without the fix.
`WatchStory.ARefusalLosesNothingThatOtherGroupsAnswered` expected an empty batch from a call that one group did not answer, which is this bug. It now has a change to show.
