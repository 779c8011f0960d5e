# R20: a dead feeder showed no lag

A standby's lag is at least the time since it began to apply its instant, by its own clock.
A watch's instants can still hide a dead follower from the first cluster's status.

- **Found by** a tester of backups.
- **How it showed.** With the first cluster's clocks an hour ahead, the lag stayed zero.
- **Cause.** Two clusters' clocks were compared.
- **Fix.** The job records the standby's own time too.
- **Test.** `test_a_standbys_lag_grows_though_the_first_clusters_clocks_are_ahead`.
