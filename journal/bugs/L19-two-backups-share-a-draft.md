# L19: `backup` exited 0, and replaced the last good file with a damaged one

**Status: fixed.** Each backup creates a draft of its own.

## How it showed

Two jobs overlapped on one volume, each as process 1 of its container. The first reported success, and `restore` said that the file was not a backup.

## Cause

The draft was named after the process ID, and opened with truncation.

## Fix

The draft is made by `mkostemp`, which never opens a file that exists. It is written and synced through that one descriptor.

## Cost

A draft is now called `FILE.partial-XXXXXX`.

## Tests

`test_a_backup_does_not_share_its_draft_with_one_of_the_same_process_id`. Without the fix the other job's draft is overwritten. The original reproduction now passes.

## Attempt to break it

Nothing was found, by reading. A backup that is killed leaves its draft, and a later one no longer overwrites that, so such drafts must be removed by hand.
