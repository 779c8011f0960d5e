# R29: two restores at once left a part that nobody could finish

A job that gives up puts back the jobs that it superseded.
R29 to R31 share one rule, which is in `backup/restore_jobs.h`: a job that takes keys from another leaves that one as safe as it was.

- **Found by** a tester of backups.
- **How it showed.** Both runs exited with 2, a tenth of the rows stayed, no job was listed, and a backup replaced the only whole file.
- **Cause.** The second run found the range empty, and began afresh. It then took the first run's rows for a user's, and ended the only job.
- **Fix.** After superseding a job, it goes on if the range holds only the backup's rows. Otherwise it gives the keys back.
- **Test.** `RestoreJobs.AJobThatGivesUpLeavesTheOneThatItSupersededUnfinished`.
