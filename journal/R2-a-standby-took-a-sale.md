# R2: a standby confirmed a sale, and lost it

A standby's keys refuse every write but its feeder's, until a takeover, a whole `--replace` or a rescue.
See [the jobs of restores](restore-jobs.md).

- **Found by** a tester who followed the manual.
- **How it showed.** A client of the old cluster sold a seat, which the feeder overwrote. An old file could be restored into a standby too.
- **Cause.** Fences stopped only earlier feeders, and only a folder's restore asked about a standby.
- **Fix.** The groups list the keys as exclusive, and test every key that a write or a PREPARE names.
- **Test.** `test_a_standbys_keys_take_no_write_until_it_ends`, `FencedJob.OfAStandbyRefusesEveryOtherWriteThatNamesItsKeys`.
