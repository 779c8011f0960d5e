# H15: a start read the whole log into memory, at three times the budget

**Status: fixed.** Recovery keeps only the blocks' headers, about 3% of the files, and reads the records that it replays again, a megabyte at a time.

## How it showed

After one slow checkpoint under load, the log's files had grown to 554 MiB. A server with `--memory-mib 192` then took 616 MiB to start.

## Cause

Recovery copied the payload of every intact block of every file, also of those that had been released.

## Fix

See [log_scan.h](../src/store/log_scan.h). A block that reads differently the second time stops the start.

The records beyond a hole in a damaged log are still held together, and so are a group's entries after its checkpoint, as they were before the restart.
A checkpoint that hangs still keeps the log from being released.

## Cost

The live part of the log is read twice, the second time from the page cache.

## Tests

`test_a_start_does_not_hold_the_log_in_memory` gives a server 400 MiB of released segments and reads its peak memory; it fails without the fix. The original reproduction passes.
