# L22: a group whose time had gone ahead adopted a slice, and erased its holds

**Status: fixed.** The entry that adopts a slice with holds now has a time limit, 10 s after the source's time. A group whose time is later refuses the slice, and the source takes it back.

## How it showed

Two of the target's servers lost power during a move, and started with clocks a day ahead. A hold of an hour, confirmed by a group whose clocks were always right, was gone after 16 s.

## Cause

The two groups' times were compared only when the move was agreed. A sealed slice is offered for as long as it takes.

## Fix

The target's home logs the limit, and `Group::adopt` compares it with the group's time, so the refusal is logged like any other, and the keys do not stay sealed.
The home logs no such entry while it has no fresh time to stamp it with. A slice without holds has no limit.

## Cost

A new field in the log, used from feature level 3. The source's time is the one that it last logged, so a slice with holds that was sealed for over 10 s may be refused needlessly. Its keys are then served by the source again.

## Tests

`SealedSlice.IsNotAdoptedByAGroupThatHasGoneAhead` lost its hold without the fix. It runs with jumps followed at once, so that the fix for [L10](L10-restart-during-a-jump.md) cannot hide the bug. The original story now passes.

## Attempt to break it

By reading only, and nothing was found. The limit is written only once the target's group is at level 3, and an entry without it applies as before. A refusal is logged and is final for that move's number, so a repeated offer cannot be adopted after the source has taken the keys back.
