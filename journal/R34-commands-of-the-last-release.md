# R34: a follower or a restore of 0.7.0 keeps its faults after an upgrade

This is open. The servers cannot mend either case without stopping programs that must keep working.
The guide to upgrades says to let restores finish first, and to start followers again.

- **Found by** a tester of backups, and for the restore by reading.
- **How it showed.** A follower that had run through the upgrade exited with 0 at a planned switch, and the last sale was lost, as in [R10](R10-a-planned-switch.md).
- **The follower.** Its exit code is the old program's own, and it asks no server at SIGTERM. Its folder looks like that of a follower which died with its region, and a takeover must accept that.
- **The restore.** A `--replace` of 0.7.0 sends loads and deletes with no fence, which are the same as those of `roamtree load` and `delete`. So no group can refuse those of one that wakes late, as in [R5](R5-a-restore-woke-up.md).
- **Test.** The script in `tests/open_bugs/R34` shows the follower.
