# R2: a standby confirmed a sale, and lost it

A standby's keys refuse every write but its feeder's, until a takeover, a whole `--replace` or a rescue.
See [the jobs of restores](restore-jobs.md).

- **Found by** a tester who followed the manual.
- **How it showed.** A client of the old cluster sold a seat, which the feeder overwrote. An old file could be restored into a standby too.
- **Cause.** Fences stopped only earlier feeders, and only a folder's restore asked about a standby.
- **Fix.** The groups list the keys as exclusive, and test every key that a write or a PREPARE names.
- **Test.** `test_a_standbys_keys_take_no_write_until_it_ends`, `FencedJob.OfAStandbyRefusesEveryOtherWriteThatNamesItsKeys`.

## Still open: a feeder of 0.7.0

A tester of restores found that a standby at level 7 still takes a sale, and loses it, while its feeder is of 0.7.0. That feeder's bars name no job, so no keys are listed.
Listing them was rejected: the takeover of 0.7.0 sends the groups the same bars as a feeder that stops, so the keys would refuse writes after it. Stopping old feeders would break the rolling upgrade.
