# R18: a restore that exited with 4 could not be run again

A job records that all its rows are stored before it releases its keys, and a doubt about the last step is no failure. See [the jobs of restores](restore-jobs.md).

- **Found by** testers of backups and of related inputs.
- **How it showed.** The repeat took the restore's own rows for a user's.
- **Cause.** The groups' lists were cleared one by one, and did not move with keys.
- **Fix.** Group 0 keeps the job.
- **Test.** `RestoreJobs.ARepeatOfOneThatHadStoredAllOnlyEndsIt`, `test_a_repeat_brings_back_no_deleted_key_though_its_keys_have_moved`.
