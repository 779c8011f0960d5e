# H15: a start read the whole log into memory, at three times the budget

**Status: fixed.** Recovery keeps only the blocks' headers, about 3% of the files, and reads the records that it replays again, a megabyte at a time.
Beyond a hole too, it keeps only the entries that no checkpoint holds, which `--memory-mib` bounds.

## How it showed

After one slow checkpoint under load, the log's files had grown to 554 MiB. A server with `--memory-mib 192` then took 616 MiB to start.
Once that was mended, one flipped bit at the start of 113 MiB of live log still made it take 354 MiB.

## Cause

Recovery copied the payload of every intact block of every file, also of those that had been released.
All records beyond a hole were gathered, written again as one batch, and copied once more for the disk, though most of their entries had long been in checkpoints.

## Fix

- See [log_scan.h](../../src/store/log_scan.h). A block that reads differently the second time stops the start.
- Records beyond a hole are read a batch at a time, and their entries are dropped as soon as a later record says that the node store holds them, as in any replay (`RecordsBeyondHole` in [group_log.h](../../src/replica/group_log.h)).
  What is left is still written as one batch, so that a crash cannot lose a part of it. It is in memory about three times over, but the server bounded it while it ran, to an eighth of its figure or less, and a half more at times.
- A batch is copied for the disk 8 MiB at a time.

A checkpoint that hangs still keeps the log from being released, and a start then keeps 3% of it in memory.

## Cost

The live part of the log is read twice, the second time from the page cache. A batch of over 8 MiB takes a sync for each 8 MiB. No format changes.

## Tests

`test_a_start_does_not_hold_the_log_in_memory` gives a server 400 MiB of released segments and reads its peak memory; it fails without the fix. The original reproduction passes.
`test_a_start_does_not_hold_a_damaged_log_in_memory` does the same for a hole, and `RecordsBeyondHole.*` counts the bytes that are kept.

## Attempt to break it

A tester saw the original reproduction start in 52 MiB. Starts beyond a hole gave right answers, but their memory was not measured again.
