# T27: holds were seen half ended once a rival had taken a freed seat

**Status: fixed.**

## How it showed

A tester of holds moved keys while a rival inserted on seats as they were freed. In 5 of 1,838 sets, a later `atomic` found the rival on one seat, and the first buyer on another.

## Cause

[T22's check](T22-an-atomic-sees-holds-half-ended.md) asked for a key's ended hold only if the key was absent. And a write over an expired row did not note that hold's end.

## Fix

Every key that a step reads tells of a hold that has lately ended on it, whatever it has now. Single writes and steps note the expired rows that they overwrite.

## Test

`HoldsTogether.ThoughARivalHasTakenTheOneThatEnded` failed before the fix, for ends 400 ms apart. No test singles out the write that comes before the expirer. The tester's script passed twice, with 2,052 rivals.

## Cost

A single write looks its row up once more if its branch has expired rows, and a step looks in two hash tables for a key that is present too. Neither has been measured.
