# L11: one bit in each server's log lost writes that were each sound on two disks

**Status: partly fixed.** The entries beyond a gap are kept in the quarantine. If no disk has a whole log, the group stops, and `rescue` joins the entries of all copies.
If some entry is on no disk, it names the entries that it lacks, also beforehand.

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

## Attempt to break it

**Broken twice, and mended.**

- If the best copy was a deposed leader's, and ended in a write that was never committed, no copy continued it. The rescue kept that write, and gave up confirmed ones that were sound on two disks.
  Now such a copy goes back to where the logs part, and takes the later leader's entries, as a follower would. Where a donor holds two branches, it gives the later leader's.
  `BadStart.HolesLoseNothingBesideTheLogOfADeposedLeader` failed without this.
- A trial run named no missing entries if any replica still had its store, which is the usual case after a hole. It now follows the runs that the copies list, and says which entries it may lack.
  It does not foresee the going back, so it may warn of a loss that the rescue then avoids. `BadStart.EntriesThatAreOnNoDiskAreNamedBeforeARescueActs` failed without this.

By reading: a copy only ever moves to a later end. So if leaders have replaced each other's uncommitted entries twice over, as in figure 8 of the Raft paper, a rescue may still stop short, and says so.
Older programs ignore the new fields, and are sent none of the new requests.

The going back was reviewed in turn, by reading only, and no wrong splice was found. Entries are joined only after one of the same index and term, never below the checkpoint, and only if the copy then ends later.
So the result is always the start of some leader's log, also if a request comes late or twice, and an earlier era's entries cannot replace a later one's.
The case of figure 8 is real: a leader dies with one entry of its own, its predecessor is elected again and commits more, and both other logs then get a hole before those entries. The rescue keeps the dead leader's branch, and names the writes that it lacks, though they are on the disks.

## Known issue

If leaders have twice replaced each other's uncommitted entries, and two logs then get a hole before those entries, `rescue` may keep the wrong branch, and give up writes that are still on the disks.
This is very unlikely. The command names the entries that it lacks; copy the data directories before you accept that loss.
