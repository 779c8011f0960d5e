# R7: a repeated restore brought deleted keys back

The groups note which keys a job has stored, and a repeat skips those. See [the jobs of restores](restore-jobs.md).

- **Found by** testers of backups and of recovery.
- **How it showed.** A key that was deleted between two runs came back. So did one after a finished restore was run again.
- **Cause.** A repeat began at the first row, and groups without keys kept stale lists.
- **Fix.** Each load notes its span in its own entry. Group 0 alone says whether a job is open. A group notes at most 4,096 spans; beyond that a repeat would store the others again.
- **Test.** `test_a_repeat_brings_back_no_deleted_key_though_its_keys_have_moved`, `FencedJob.NotesWhatItsLoadsHaveStoredAsFewRanges`.
