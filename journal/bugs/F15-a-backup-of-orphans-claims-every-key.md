# F15: a backup of orphans claims every key

**Decision.** The file lists the ranges that no orphan holds, and `restore --replace` refuses a range that meets one.
Such a file has version 5, so an older `restore` refuses it instead of misreading it.

A tester of the operator's tools gave such a file to `restore --replace`, which erased 3,000 keys of groups that had lost nothing. The file had no range, so it said that all other keys were absent.
One range would not do, since a group's keys are scattered. Files that 0.7.0 made cannot be told from whole backups.

Tests: `Orphans.TheBackupClaimsOnlyTheKeysThatTheyHold` and `test_a_backup_of_orphans_replaces_no_keys_that_they_lack`.
