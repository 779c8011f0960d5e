# L15: one start without the node stores voided their log

**Status: fixed.** If the directory names a server for a group whose entries are in its log, and whose store is missing, those entries go to the quarantine before they are made void.
If the stores come back, `rescue` joins them to those entries, and loses nothing.

## How it showed

The folder `nodes` was empty on all three servers for one start, and was then put back. 50 of 50 writes since the checkpoint were gone, and `status` was healthy.

## Cause

The records of a group with no store were taken for those of a replica that had been deleted.

## Fix

The start remembers them. A replica is deleted only after the directory that drops it has been saved, so the saved directory tells the two cases apart. The log is not released
until the server knows its cluster. The rescue takes the entries as it does [those beyond a hole](L11-log-holes-lose-later-writes.md).

## Cost

A start holds the last entries of recently deleted replicas in memory for a moment.

## Tests

`BadStart.WithoutTheNodeStoresLosesNothingOnceTheyAreBack`.
It failed when the entries were not set aside. The original reproduction passes.

## Replaced tests

`Salvage.ALostServerKeepsItsCopyOfAGroupThatHasMovedAway` erases the survivor's store, and expected the survivor to keep nothing, which is this bug. It now expects exactly one orphan there: that group's entries, with no store.

## Attempt to break it

**Broken, and mended.** A check on real processes lost confirmed writes when two servers started once without their stores, and the third was a deposed leader with an uncommitted tail.
The rescue could not join the others' entries to that tail. [The fix](L11-log-holes-lose-later-writes.md#attempt-to-break-it) is in the rescue, and
`BadStart.WithoutTheNodeStoresLosesNothingBesideTheLogOfADeposedLeader` failed without it.

The replaced test was wrong, since it required the entries to be erased. The new one is as strict: it allows one orphan, of that group, with no nodes.
