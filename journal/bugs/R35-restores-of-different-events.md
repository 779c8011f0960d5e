# R35: restores of different events refused each other

The record keeps the exact keys of the last 1,000 jobs, and of every job that an unfinished one needs.
Older ones become one summary, which is marked as such. A process looks for rivals only among the jobs that were claimed since it last read the record.

- **Found by** a tester of backups.
- **How it showed.** Of 300 restores, 40 at a time, about 25 exited with 2 and stored nothing.
- **Cause.** Beyond 64, the record joined its oldest ended jobs, with the keys between them. A process took that for a later restore of its keys.
- **The first fix,** in 0.8.0, was the last sentence above. A restore was still refused if 64 others ran while it checked its file.
- **The same mistake elsewhere,** found by reading. A joined job forgot which rows it had given its keys. So after 64 other restores, the repeat of an unfinished one no longer left out the keys that had been replaced meanwhile, and could bring deleted ones back. Such a job is now never joined, and a new job is refused if it would leave no room for that.
- **Beyond the limit.** A command that 1,000 restores have overtaken is told just that. No bounded record can tell it more, since it may have been paused for any time.
- **Tests.** `test_restores_of_other_events_do_not_refuse_a_slow_one`, `RestoreJobs.ASlowOneIsRefusedForOtherKeysOnlyBeyondTheLimitAndIsToldSo`, `RestoreJobs.ARepeatLeavesOutReplacedKeysAfterAnyNumberOfOtherRestores`.
- **Cost.** The ended jobs can take 165 KB, or about half that with short bounds, and each change of the record logs it twice. Every answer about marks used to carry the record, so those to watches and to polls now leave it out (`MarkStory.AWatchIsNotSentTheRecordOfRestores`).
- **What is left.** The summary still spans the keys between its jobs. After 1,000 restores, a feeder of such keys needs `--new-standby`, and `backup` does not notice an unfinished restore of them from below feature level 7. A command of 0.8.0 still joins the two oldest jobs when it ends its own.
