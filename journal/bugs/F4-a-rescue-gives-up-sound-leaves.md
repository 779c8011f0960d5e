# F4: a rescue gives up sound leaves of files that were cut short

**Decision.** If a store has lost LMDB's list of free pages, a salvage searches every page that the index does not reach.
A hole that no other copy can mend takes the latest such leaf whose version is from before the checkpoint.
It may be a freed page, so its keys are marked `STALE`, and no other copy is mended with it.
A node that the index places elsewhere is certainly old, and is not used.

A tester of disks cut 128 KiB from all three stores. Three of every four rows called `LOST` lay in sound pages. Without the free list, `Snapshot::visit_entries` searched nothing.
The saved fingerprints could tell which version is right, but a commit writes them last too, and small stores have none.

Test: `Orphans.SoundLeavesAreFoundWithoutTheIndexOrTheListOfFreePages`.

## The first fix lost rows

A tester of rescues found that a freed page, of what was once a queue's last leaf, filled a hole with no rows. A sound copy that was one write behind was never asked, and nothing was called `LOST`. Release 0.7.0 kept those rows.

- A leftover must have the ID and fences that its parent names. Under a lost parent, it must lie within the hole and overlap no later leaf. Any other is certainly old, and its keys stay `LOST`.
- A leftover comes after every other copy's leaves. A copy reports such keys as both `lost` and `filled`. If it is then given rows for them, it replays its log without leftovers, and uses only those that are still needed when it is installed. That costs one more reading of the copy.

The command of 0.7.0 calls those keys `LOST`, although their rows are kept.

Test: `test_a_freed_leaf_hides_neither_another_copy_nor_a_loss`.
The first attempt at this never ended a rescue, since keys that had been filled were still reported as leftovers. No story noticed: the simulator's stores have no unindexed pages.
