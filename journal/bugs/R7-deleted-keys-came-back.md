# R7: a repeated restore brought deleted keys back

The groups note which keys a job has stored, and a repeat skips those. See [the jobs of restores](../restore-jobs.md).

- **Found by** testers of backups and of recovery.
- **How it showed.** A key that was deleted between two runs came back. So did one after a finished restore was run again.
- **Cause.** A repeat began at the first row, and groups without keys kept stale lists.
- **Fix.** Each load notes its span in its own entry. Group 0 alone says whether a job is open. A group notes at most 4,096 spans; beyond that a repeat would store the others again.
- **Test.** `test_a_repeat_brings_back_no_deleted_key_though_its_keys_have_moved`, `FencedJob.NotesWhatItsLoadsHaveStoredAsFewRanges`.

## A refill skipped rows

- **Found by** a tester of restores, as a regression from 0.7.0.
- **How it showed.** `--only-absent` for a few keys of an interrupted restore added no row and exited 0, though its dry run had counted ten.
- **Cause.** It was taken for a repeat, and a dry run ignored the stored keys.
- **Fix.** `--only-absent` for only some of a job's keys is no repeat. For all of them it still is, since that is the way to finish a restore after a sale. A dry run skips what the restore would.
- **Test.** `test_a_refill_of_some_keys_is_no_repeat_and_a_dry_run_knows_which_is`. Its first form deleted the range's only key, and so missed the bug: an empty range begins afresh.
