# L11: one bit in each server's log lost writes that were each sound on two disks

**Status: fixed.** The entries beyond a gap are kept in the quarantine. If no disk has a whole log, the group stops, and `rescue` puts together the log that ends in the latest entry,
from the entries of all copies. If some entry is on no disk, it names the entries that it lacks, also beforehand.

## How it showed

Three flipped bits, in three different writes, and a restart of all: 300 of 400 confirmed writes were gone, and `status` was healthy.

## Cause

Each server dropped a group's records after its own hole, and the group carried on from the longest prefix.

## Fix

- The batch that skips a hole carries those records as `stranded`, so no crash loses them. Before the replica opens, they go to the quarantine, as a copy with no store. The replica keeps its own store, and catches up as before.
- In a rescue each copy lists its checkpoint and its runs of entries. The command follows them backwards from the latest entry to the latest checkpoint ([log_history.h](../../src/admin/log_history.h)).
  A copy then gives up what it has applied off that path, and takes the rest from the others, as a follower would. The request to install a copy names the entry at which it must end.
- If there is a gap on every disk, the path before it holds no entry of a later term than the first one beyond it, since none of those can have been committed.

Two earlier versions went forwards from the best copy, and both were broken in review. The first kept a deposed leader's last write, which nothing continued. The second went back only to take a later term's entries.
So it failed in the case of figure 8 of the Raft paper: a leader dies with one entry of its own, and its predecessor is elected again and commits entries of an earlier term in its place.

## Cost

`LogRecord` and the salvage's messages have new fields. An older program ignores stranded records, and is not asked for entries. A rescue replays a copy once more for each term and each 256 KiB that it takes from others.
A trial run cannot join entries to a sound replica, so it may warn of a loss that the rescue then avoids.

## Tests

`BadStart.AHoleInEveryLogLosesNothing` and `BadStart.EntriesThatAreOnNoDiskAreNamedAndThoseBeyondThemAreKept` failed when the stranded entries were not set aside.
`BadStart.HolesLoseNothingBesideTheLogOfADeposedLeader` and `BadStart.EntriesThatAreOnNoDiskAreNamedBeforeARescueActs` failed with the first version, and
`BadStart.HolesLoseNothingBesideTheLogOfALeaderThatCameBetween` with the second. `LogPath.*` tests the choice alone, also on random trees of logs. The original reproduction passes.

## Attempt to break it

A tester ran 21 rounds on real processes, with paused servers and holes in all three logs. None of 41,256 writes was lost.
