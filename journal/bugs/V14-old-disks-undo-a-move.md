# V14: a watch skipped every write after old disks undid a move

**Status: fixed.** From level 7, watched keys leave a dated gap in the stream of the group that adopts them. No cursor beyond it outlives the move.

## How it showed

A tester of clients copied all disks, moved some keys, began a watch of those, and started the servers from the copies. The watch showed no later sale, and did not fall behind.

## Cause

If the target already had the subscription, an adoption added nothing to its stream. So the cursor was still found there, and a group that did not have the keys said that they had not changed.

## Fix

`ChangeStream::note_arrival`. A reader that follows the move begins after that gap, and no other has those keys before it, so it ends no good token. It costs one small record for each move of watched keys.
A check of ownership at each read was rejected: a request names only the span of its keys, and a group must also serve the history of keys that have left.

## Test

`MarkHistory.AWatcherOfKeysWhoseMoveIsUndoneFallsBehind` fails without the fix.
