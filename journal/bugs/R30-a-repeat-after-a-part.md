# R30: a repeat brought deleted keys back, after a part had been restored first

A job remembers the keys that it began with. Those that a later job has replaced, or given the same instant, count as stored.
R29 to R31 share one rule, which is in `backup/restore_jobs.h`: a job that takes keys from another leaves that one as safe as it was.

- **Found by** a tester of backups.
- **How it showed.** An interrupted `--only-absent` was repeated after one event had been restored, and released seats were sold again.
- **Cause.** A repeat resumed only if what was left of the job covered its range. A new job ignored the stored spans.
- **Fix.** As above. The record keeps the instants of the last 64 ended jobs. Keys that an older one took are refilled by `--only-absent`, and make a repeat with no flag refuse.
- **Test.** `test_a_repeat_leaves_out_the_keys_that_were_restored_ahead_of_it`, `RestoreJobs.ARepeatSkipsOnlyThoseOfItsKeysThatWereReplacedOrGivenItsInstant`.
