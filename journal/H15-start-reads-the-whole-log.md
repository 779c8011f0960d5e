# H15: a start read the whole log into memory, at three times the budget

**Status: partly fixed.** Recovery keeps only the blocks' headers, about 3% of the files, and reads the records that it replays again, a megabyte at a time.
A log with a hole is still held in memory from the hole on.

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

## Attempt to break it

**Broken for a damaged log.** With one flipped bit at the start of 113 MiB of live log, a server with `--memory-mib 192` took 354 MiB to start. The records beyond a hole are written again as one batch, so that a crash cannot lose
some of them, and that batch is in memory about three times over. A fix must write it in pieces and keep it atomic, and has not been tried. `test_a_start_does_not_hold_a_damaged_log_in_memory` is expected to fail.

By reading, a checkpoint that hangs still lets the log grow until that one disk is full, and a start then keeps 3% of it in memory.

## Known issue

A start that finds a hole in its log takes about three times the size of the log beyond the hole, whatever `--memory-mib` says: up to about 400 MiB, or more after a checkpoint has hung. That takes damage to the log and a tight limit on memory.
Such a server is killed at each start, and loses nothing; raise its limit for one start.
