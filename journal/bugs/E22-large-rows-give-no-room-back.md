# E22: deleting a few large rows gave no room back

**Status: fixed.** A pass of [E17](E17-thinned-leaves-kept-their-room.md)'s repacking begins when the leaves have lost a sixteenth of the group's bytes.

**Found by** a tester of disks, who deleted 2% of the rows, which held 44% of the bytes. No room had come back after 130 s.

**Cause.** A pass began only when the number of rows had fallen by a sixteenth. That also missed values that were shortened, and erasures that inserts made up for.

**Fix.** Each edit counts the bytes by which it thins leaves (`Edit::thinned_bytes`). The count is no part of the replicated state.

**Cost.** Values that keep changing their length now cause passes, which read two leaves in 32.

**Test.** `LargeRows.FreeTheirPagesAmongManySmallOnes`, for erased and for shortened rows. Its first form had too few rows: a group under 1 MiB is never repacked.
