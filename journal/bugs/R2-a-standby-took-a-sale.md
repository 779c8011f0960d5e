# R2: a standby confirmed a sale, and lost it

A standby's keys refuse every write but its feeder's, until a takeover, a whole `--replace` or a rescue.
See [the jobs of restores](../restore-jobs.md).

- **Found by** a tester who followed the manual.
- **How it showed.** A client of the old cluster sold a seat, which the feeder overwrote. An old file could be restored into a standby too.
- **Cause.** Fences stopped only earlier feeders, and only a folder's restore asked about a standby.
- **Fix.** The groups list the keys as exclusive, and test every key that a write or a PREPARE names.
- **Test.** `test_a_standbys_keys_take_no_write_until_it_ends`, `FencedJob.OfAStandbyRefusesEveryOtherWriteThatNamesItsKeys`.

## A feeder that goes by the rules of level 6

A home that finds such a feeder's fence asks group 0 whether the standby lasts, before it logs any other write (`home/marks/standby_gate.h`).

- **Found by** a tester of restores, with a feeder of 0.7.0. A tester of backups found the same with this release's feeder, if it was never idle after the upgrade.
- **Cause.** That feeder's bars name no job, so no keys were listed. The busy feeder asked for the level only when it had nothing to apply, and now asks after each instant.
- **Cost.** While such a standby lasts, each new home needs one answer from group 0 before its first write, and each refusal needs one. After the takeover, each group needs one more. Any other write pays one comparison.
- **Tests.** `test_a_standby_of_the_last_releases_command_takes_no_write_until_its_takeover`, `test_a_feeder_outlives_the_upgrade_of_its_standby`, `MarkStory.AnOldFeedersFenceMakesWritesNeedGroup0OnlyUntilThatHasAnsweredOnce`.

| Rejected | Why |
|---|---|
| List the keys at the old feeder's bar | The takeover of 0.7.0 sends the same bars as a feeder that stops, so the keys would refuse writes after it |
| Stop old feeders | It breaks the rolling upgrade, and the takeover would still overwrite the sale |
| Put the standby's range in the directory | That spreads with a delay, so the first sales after a takeover would be refused |
