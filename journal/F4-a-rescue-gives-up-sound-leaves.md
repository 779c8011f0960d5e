# F4: a rescue gives up sound leaves of files that were cut short

**Decision.** If a store has lost LMDB's list of free pages, a salvage searches every page that the index does not reach.
A hole that no other copy can mend takes the latest such leaf whose version is from before the checkpoint.
It may be a freed page, so its keys are marked `STALE`, and no other copy is mended with it.
A node that the index places elsewhere is certainly old, and is not used.

A tester of disks cut 128 KiB from all three stores. Three of every four rows called `LOST` lay in sound pages. Without the free list, `Snapshot::visit_entries` searched nothing.
The saved fingerprints could tell which version is right, but a commit writes them last too, and small stores have none.

Test: `Orphans.SoundLeavesAreFoundWithoutTheIndexOrTheListOfFreePages`.
