# L3: one read error at a start erased a whole segment of the log

**Status: fixed.** An error in reading is no longer taken for an empty file or folder. A block is tried three times. A few blocks that stay
unreadable in a second pass are holes, and their file is never reused. More than that stops the start, with nothing changed.

## How it showed

One passing error for each segment, on all three servers after a power cut, lost 50 of 50 writes since the checkpoint, and `status` was healthy.
On a last copy, an unreadable sector in the unused end of a segment lost every write in that segment.

## Cause

A failed read returned no bytes, and recovery cut the file to the length of what it had read. Likewise a folder that could not be listed counted as empty,
a file that could not be looked for as absent, and a quarantined replica's entries that could not be read as none.

## Fix

- After an error, [the scan](../../src/store/log_scan.h) reads block by block. It stops the server with code 5 if over 16 blocks of a file, or all of them, are unreadable.
- An unreadable block where the log would go on may be a whole batch, so it counts as damage. The log carries on beyond every position that the block could claim if it healed.
- Such a file is not written to again, and goes to `orphans` when the log no longer needs it.
- An error in listing `log`, `nodes` or `quarantine`, or in opening a quarantined replica or reading its entries, stops the server with code 5. The identity is read three times.

## Cost

A server with a badly worn disk now stops where it used to erase and carry on. Its sentence says how to copy what can be read. No format changes.

## Tests

`Log.APassingReadError…`, `Log.ADiskThatCannotBeRead…`, `Log.AnUnreadableSector…`, `Directory.DoesNotTakeWhatItCannotReadForEmpty` and two `BadStart` stories. They use read errors
that the simulated disk did not have before, which are now also among the random faults. `test_a_passing_read_error_on_every_server` uses real processes, and without the fix its write had not come back after 100 s.
Both original reproductions pass.

## Attempt to break it

**Broken, and mended.** The three tries of a block follow each other at once. So four errors in a row made a sound block a hole, and with that on every server all groups stopped until a rescue.
A file with unreadable blocks is now scanned again after all the others, and they count as holes only if two passes in a row find the same ones. Otherwise the start ends with code 5 and
changes nothing. A real bad sector is therefore read twice as often. `Log.AnOutageOfAnyLengthCostsNothing` tries 1 to 60 errors in a row, and failed without the second pass.

By reading: `may_go_on_unread` covers a lost batch in the last file, in a new one and in a recycled one, and a block that heals cannot claim a position that is used again.
The copy that the server advises for a badly worn file has zeros for the bad blocks. If they held the last batches, the log then looks old and not damaged, like any restored disk.

The second pass was reviewed by reading only. An outage that lasts through both passes stops the start, unless every file of the log is a single block.

**A false alarm, since mended.** It was found by reading the trace of seed 2848. A start that found a bad sector beyond the log's end went on writing in that file. If the server stopped when the log had just reached the sector,
the next start took it for a lost batch. The log now moves to another file at once. `Log.AnUnreadableSectorBeyondTheEndIsNoDamageOnceTheLogHasGrownUpToIt` failed without this.

A sector that is first found bad exactly where the next batch would lie still counts as damage, once. It has to: a disk on which that sector holds a confirmed batch reads the same in every other byte.

The simulator's change for seed 952 was reviewed by reading, and is right. A pending read error was copied with a drive to a machine that nothing restarts, where the server stopped as it should. The same errors still strike the device itself.

A tester reran both original reproductions after the last change, and they pass. The move to another file was only read.
