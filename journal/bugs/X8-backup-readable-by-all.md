# X8: a backup made a private file readable by all

**Status: fixed.** Only its owner may read a backup.

## How it showed

A backup over a file of mode 600 left one of mode 644, with every row in it.

## Cause

The draft was created with the default mode, and renamed over the old file.

## Fix

The draft is created with mode 600, by [the same change as L19](L19-two-backups-share-a-draft.md). The servers' own files had that mode already.

## Cost

A job that copies backups under another user needs a `chmod` first.

## Tests

`test_only_its_owner_may_read_a_backup`. Without the fix the mode is 644. The original reproduction now passes.

## Attempt to break it

Nothing was found, by reading: the draft has mode 600 from its creation, and a pipe or a device keeps its own mode.
