# F25: a deleted store was given up for a copy that was short or empty

**Status: fixed.** A file that has lost its name is closed only for a copy that is as long.

**Found by** a tester of disks, in [F24](F24-the-scrub-closed-deleted-stores.md)'s fix. After one `rm nodes/*` on nearly full disks, 18,226 of 20,000 rows were left. After 20 s of repeated deletion, 1,728 of 5,000 were.

**Cause.** `std::filesystem::copy_file` reports no error if the disk fills, gets a little room, and fills again. And LMDB makes an empty store if the copy is deleted again before it is opened.

**Tests.** `KeptFiles.ACopyThatIsCutShortDoesNotTakeTheName` and `test_a_store_is_not_given_up_for_a_copy_that_was_deleted_at_once` fail without the fix. A disk that stayed full did not show the first. Both of the tester's scripts pass.
