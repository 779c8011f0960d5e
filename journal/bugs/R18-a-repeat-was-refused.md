# R18: a restore that exited with 4 could not be run again

A job records that all its rows are stored before it releases its keys, and a doubt about the last step is no failure. See [the jobs of restores](../restore-jobs.md).

- **Found by** testers of backups and of related inputs.
- **How it showed.** The repeat took the restore's own rows for a user's.
- **Cause.** The groups' lists were cleared one by one, and did not move with keys.
- **Fix.** Group 0 keeps the job.
- **Test.** `RestoreJobs.ARepeatOfOneThatHadStoredAllOnlyEndsIt`, `test_a_repeat_brings_back_no_deleted_key_though_its_keys_have_moved`.

## A restore that was interrupted before an upgrade

- **Found by** a tester of restores, as a regression from 0.7.0.
- **How it showed.** After the upgrade the repeat exited 2, and a backup replaced the only whole copy with a part.
- **Cause.** Below level 7 only the groups list a restore. At level 7 neither command read those lists.
- **Fix.** Both read them, less the keys of any job, open or ended (`keys_left_to`). The repeat makes a job of what is listed.
- **Cost.** A backup asks each branch of its range twice more. A list that 0.7.0 left stale (see R7) cannot be told from a true one, so it refuses backups until that restore is given up, as the guide says.
- **Test.** `test_a_restore_that_was_interrupted_before_an_upgrade_is_still_unfinished`.
