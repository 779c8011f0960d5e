# R12: wrong clocks made the follower delete fresh instants

A file is removed only if it is old by the cluster's time and by the follower's own clock.

- **Found by** a tester of backups.
- **How it showed.** With the servers three days ahead, two days of instants were removed.
- **Cause.** Age was taken from the cluster's time alone.
- **Fix.** The file's time of modification must agree.
- **Test.** `FolderOfInstants.RemovesOnlyWhatIsOldByBothClocks`.
