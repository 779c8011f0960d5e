# F32: a rescue emptied ranges that set-aside replicas held

**Status: fixed.**

**Found by** a tester of forked histories, on commit dcfa01ee. Six servers start from snapshots, one of them from a newer one.
`rescue` prints `LOST: all keys` and exits 0, and hundreds of 10,000 keys are absent, though `orphans` has them all afterwards. With each `rename` delayed by 150 ms, it happens every time.

**Cause.** A copy that a rescue gives up waits in `quarantine` until its replacement has caught up, and the rescue read only `orphans`.
In the tester's trace, a server lists `orphans` once, finds no such folder, and moves four copies there within the next second.

**Fix.** That of [F2](F2-the-last-copy-was-deleted.md), which that commit lacked, has a rescue read the quarantine too. From the same disks, dcfa01ee lost keys in 3 runs of 3, and a program with F2's fix in none of 13.

Two faults of the same kind were left, since a copy's store and its note are renamed one after the other, and half a copy looks like one without keys:

- A rescue could open a copy between the two. Opening now waits for the move.
- A server that was killed between the two left the store in `orphans` without a note, where neither a rescue nor `backup-orphans` finds it. The store now bears its former slot in its name until the note has followed, and the next start finishes the move.

Real servers that were killed at that `rename` were left with `16-0.lmdb` and `16-1.entries` before the fix, and with a whole orphan after it. Neither fault lost keys in those runs.

**Tests.** `LastCopy.OutlastsDamageElsewhereInItsStore` fails if a rescue does not read the quarantine. These fail without the two later fixes:
`DamagedFileTest.ACopyThatIsBeingMovedIsNeverSeenWithoutItsStore`, `DamagedFileTest.AMoveToOrphansThatWasCutShortIsFinishedAtTheNextStart` and `CrashTest.NorIsItPartedFromItsNoteOnTheWayToOrphans`.

**Wrong guesses.** That the servers were never asked: the listings show that they were. That the replay would fail again with only the reading of the quarantine taken out: it passed 3 runs of 3, since F2's fix also copies those keys to `orphans` or changes the timing.

**Cost.** One more rename, and two more syncs of a folder, for each orphan. An earlier release does not finish a move that this one left half done; rename `G-N.from-S` to `G-N.lmdb`, and put its note beside it.

**A slot that is filled again.** `OrphanReader` knew a copy by its name alone, and so missed one that took another's slot between two requests of one rescue. It now lists the keys anew when the quarantine's highest serial number changes.
`LastCopy.IsFoundInASlotThatAnotherCopyHadAtTheLastRequest` shows that for the reader alone; no whole rescue has been seen to meet it.

**Files that an earlier release has parted** are now joined as they are read (`src/store/orphan_files.h`), by a rescue and by `backup-orphans`. A store counts as an orphan without its note, unless its number is 2³¹ or more, as is that of one that may still be being written.
It is read with the group's only note that has no store, in `orphans` or in the quarantine. Nothing is renamed, since such a note may instead be all that is left of a vanished store, and the quarantine must then keep it. Entries that do not continue the checkpoint are not used.
The tests are `DamagedFileTest.AStoreThatAnEarlierReleasePartedFromItsNoteIsReadWithIt` and `Orphans.AStoreThatWasPartedFromItsNoteIsSaved`.
The first version failed `CrashTest.NorIsItPartedFromItsNoteOnTheWayToOrphans`: a power cut can leave one store under both names, and the one in `orphans` was now listed without its note. A note whose store is that very file counts too.

**Several such notes.** The store layer cannot tell which fits, so it gives them all, and `QuarantinedData::read` takes the one that continues the checkpoint. If two do, they may be of different histories, and neither is used. `backup-orphans` warns, and a rescue marks the rows as `STALE`, like those of any orphan.
The tests are `DamagedFileTest.APartedStoreComesWithEveryNoteThatMayBeItsOwn` and `QuarantinedData.APartedStoreTakesTheOneNoteThatContinuesItsCheckpoint`.
