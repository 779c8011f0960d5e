# A rescue dropped confirmed rows of sound leaves, and named none of them

**Status: fixed.** A salvage replays the log on a repaired tree. Two kinds of entry took their result from the shape of the tree, and so could end differently there. They no longer do.

## How it showed

Found by a tester of the operator's tools. A load of 12,800 scattered holds succeeded. Every server was killed, and had one flipped bit in a different leaf. The rescue named no loss, and 12 to 99 of the rows were gone, in 3 runs of 3.
The search for siblings found that a write was lost in the same way behind a seal that had failed.

## Cause

- Since [H6](H6-one-edit-takes-all-memory.md) a load's entry stops after 16 MiB of nodes have been written, and its client sends the rest again. Rebuilt inner nodes are fuller, so the replay stopped earlier, and the rows between the two stops were in no later entry.
- A seal fails if its range has grown too large. With a leaf lost it fitted, and the replay then left out the later writes to that range.

## Fix

See `SalvagedGroup::replay` in [salvaged_group.cc](../../src/control/salvaged_group.cc).

- On a repaired tree a load never stops early. The rows beyond its first stop were either stored by a later entry, or the load's outcome was *unknown*, which allows them.
- A seal succeeds if the log holds the end of its move. If not, it must fit twice over, with no leaf of its range or of the retry records lost. Otherwise it is left out, and the rescue gives the range to the move's target if that has adopted it.

The other entries were read through. An erasure of ended holds and a purge also stop by the tree's shape, but what they leave is erased later.

## Cost

A salvage may hold a whole scattered load's leaves in memory at once, as it did before H6. What the log cannot tell [is named](salvage-gives-wrong-rows.md#what-cannot-be-known-and-is-named).

## Tests

`Salvage.LeavesNoGapBetweenTheEntriesOfALoad` and `Salvage.ASealThatFailedDoesNotShutOutTheWritesAfterIt` fail without the fix. The tester's script passes on real processes.

## Attempt to break it

A tester read every kind of entry, and found nothing new but a lead: an adoption that was refused for want of room may succeed in a replay that has lost retry records. Eight rounds of damage under load, with 342,000 operations, lost nothing unnamed. They did not aim at large loads or failed seals.
