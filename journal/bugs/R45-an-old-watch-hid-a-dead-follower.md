# R45: a watch of 0.7.0 hid a dead follower

From feature level 7, only an instant that is known to be a backup's renews the age of the last one. Below that level, the instants of older watches and homes still do, which is what is left of R46.

- **Found by** a tester of the manual, which said that a watch's instants do not count.
- **How it showed.** With a `whole_instants` watch of the library of 0.7.0, `status` said that the last instant for a backup was 0 s old, though no backup ran. So the alert could not fire.
- **Cause.** A watch and a backup of 0.7.0 send the same query. [R20](R20-a-dead-feeder-showed-no-lag.md) counted both, so that an old follower would raise no false alert.
- **Fix.** Neither counts. Old libraries may stay for good, while the guide has followers started again at an upgrade, and an old one can lose sales (R34).
- **Cost.** A follower of 0.7.0 that runs on after an upgrade sets off `RoamtreeInstantsStopped`. A single backup by the command of 0.7.0 or 0.8.0 does not renew the age.
- **Test.** `test_an_instant_of_the_last_release_hides_no_dead_follower`. The tester's case now gives the true age.

## R46, partly fixed: below level 7

A server of 0.7.0 closes the link at the watch's flag, and its replicas keep one time for all marks. So group 0 can neither be told nor remember what a mark was for until the upgrade has ended.

No fix can cover a watch of 0.7.0, whose query is the same as that release's backup's, or a home of 0.7.0, which counts every mark. `test_an_instant_of_the_last_release_hides_no_dead_follower[level-6]` is expected to fail.

For newer watches and homes one was built, and taken out. The watch put a tag in its query's nonce, which old servers accept, and the home ended a mark that only watches had awaited with the previous mark's time.
That kept the age true. But a backup takes any mark that began after its first query. In a story that delayed its later queries, it got the watch's mark, whose time was 20 s too early. A backup with a wrong time is worse than a late alert.

The second attempt was kept. It has the same tag, and the home keeps the backup's time in its memory (`BackupInstant`). That is used only for reports, so marks, their times and what replicas apply are as before.

- **Test.** `test_a_watch_hides_no_dead_follower[level-6]` was the expected failure. It also checks that the next backup renews the age.
- **Cost.** A watch's nonce has 40 random bits, not 64. One instant of a backup in 16 million is taken for a watch's.
- **Left.** A new home of group 0, and the rise to level 7, each begin the age anew from the last mark of any kind. The old replicas' record has one time, and the first attempt shows that it must be the mark's own.
