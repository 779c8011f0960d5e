# R20: a dead feeder showed no lag

A standby's lag is at least the time since it began to apply its instant, by its own clock.
The age of the last instant counts only the marks that a backup has asked for.

- **Found by** a tester of backups.
- **How it showed.** With the first cluster's clocks an hour ahead, the lag stayed zero.
- **Cause.** Two clusters' clocks were compared.
- **Fix.** The job records the standby's own time too.
- **Test.** `test_a_standbys_lag_grows_though_the_first_clusters_clocks_are_ahead`.

## A watch hid a dead follower

- **Found by** a reader of the journal.
- **Cause.** Group 0 kept one time for all marks.
- **Fix.** From level 7 a watch says that it is one, and group 0 keeps the time of the last other mark. The flag is the watch's, so that a follower of 0.7.0 raises no false alert. A watch of 0.7.0 therefore still counted, until [R45](R45-an-old-watch-hid-a-dead-follower.md).
- **Test.** `MarkStory.AWatchsMarkDoesNotRenewTheLastInstantOfABackup`.
