# L11: one bit in each server's log lost writes that were each sound on two disks

**Status: fixed.** The entries beyond a gap are kept in the quarantine. If no disk has a whole log, the group stops, and `rescue` joins the entries of all copies.
It names the entries that it lacks only if some entry is on no disk.

## How it showed

Three flipped bits, in three different writes, and a restart of all: 300 of 400 confirmed writes were gone, and `status` was healthy.

## Cause

Each server dropped a group's records after its own hole, and the group carried on from the longest prefix.

## Fix

- The batch that skips a hole carries those records as `stranded`, so no crash loses them. Before the replica opens, they go to the quarantine, as a copy with no store. The replica keeps its own store, and catches up as before.
- In a rescue each copy lists its runs of entries. The best copy takes from any other what follows an entry of the same index and term, until no copy continues it.

## Cost

`LogRecord` and the salvage's messages have new fields. An older program ignores stranded records, and is not asked for entries. A rescue replays a copy once more for each 256 KiB that it takes from others.

## Tests

`BadStart.AHoleInEveryLogLosesNothing` and `BadStart.EntriesThatAreOnNoDiskAreNamedAndThoseBeyondThemAreKept`.
Both failed when the stranded entries were not set aside. The original reproduction passes.
