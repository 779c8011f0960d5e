# R37: stored spans changed their job

A group joins two listed ranges only if they are of one job.

- **Found by** a tester of the fixes to restores and rescues.
- **How it showed.** After a part had been restored beside an unfinished restore, the repeat of either brought deleted keys back.
- **Cause.** R31's fix put one fence on the keys of several jobs, and the list joined neighbours by their fence.
- **Fix.** As above. [R43](R43-a-repeat-skipped-rows-that-nobody-stored.md) has the same root. The rests of several jobs still share a fence, so both fixes are needed.
- **Tests.** `FencedJob.KeepsItsKeysApartFromAnotherJobsUnderTheSameFence`, `test_a_repeat_knows_what_it_had_stored_beside_keys_that_were_restored`.
