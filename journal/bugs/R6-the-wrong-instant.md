# R6: a restore took the wrong instant

A repeat keeps its job's instant. No restore of other keys takes it. See [the jobs of restores](../restore-jobs.md).

- **Found by** a tester of backups.
- **How it showed.** A repeated `--only-absent` mixed two instants, and an abandoned restore chose an old instant for all keys.
- **Cause.** The instant was guessed from any overlapping entry in the groups' lists, and only with no flag.
- **Fix.** Only a job that covers the range is resumed. Another overlap is refused, unless the range is empty.
- **Test.** `test_only_a_repeat_takes_the_instant_of_an_interrupted_restore`, `RestoreJobs.ARepeatKeepsItsInstantButNoOtherRestoreTakesThat`.
