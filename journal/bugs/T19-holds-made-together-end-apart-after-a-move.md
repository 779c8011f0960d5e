# T19: holds that were made together were seen to end apart after a move

**Status: fixed,** by [T22's invariant](T22-an-atomic-sees-holds-half-ended.md). A hold that moves still gains the move's delay, but a write that finds its fellow gone waits for it.
A delay of up to 50 ms is now owed to every end that no stamp has reached, so the end stays the given one.
From feature level 8, whatever does change an end notes by how much: a slow move, a relabelling, or a resolution in a group with another time.

## How it showed

A tester of holds moved one of two in their last second, over a round trip of 10 ms and with no time daemon. In three runs of five an `atomic` found only the one that had moved.

## Cause

The target knows the source's time only to within the offer's delay, so `shift_for` adds all of it.

## Fix

The notes are spans of ends, each with the least and the most that they have moved (`EndSpans`). A group keeps 256, and joins the closest. That can only make a write wait for more. They are saved with the group, and go with a slice.

These failed on paper:

| Idea | Why not |
|---|---|
| Shift nothing if the times may agree | If they differ by less than the delay, the hold ends early, which is worse |
| Owe every shift, however large | Debts add up from group to group, and every write that meets an ending hold waits for them |
| Lengthen the holds that stay | A row does not know which others were made with it, and they may be in any group |

## Tests

`HoldsTogether.ThoughOneMovesInItsLastSecond`, `.OrIntoTheGroupOfTheOther`, `.OrAgainAndAgainBeforeItsHomeRestarts`, `.OrAsAnIntent` and `.AClaimThatTakesOneFindsTheOtherGone` failed before the fix, with delays of 25 and 400 ms. `.ThoughTheirGroupsAreRelabelled` failed with the second. The tester's script passed three runs of three.

## Cost

New fields in a saved group, a slice and a resolution. A write that meets a hold as it ends may wait for up to 50 ms after a move, as it did already for distant ends.
