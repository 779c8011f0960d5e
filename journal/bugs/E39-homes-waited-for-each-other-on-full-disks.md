# E39: after a restart on full disks, homes waited for each other

**Status: fixed.** With no room for an orphan, a replica keeps a move's rows in memory and applies the move's end. Its checkpoints wait instead (`control/last_copies.h`).
No release has the fault: it came with the fix of [F2](F2-the-last-copy-was-deleted.md).

**Found by** CI, on a busy machine. In `test_disks_that_another_program_fills_serve_reads_and_deletes` a read got no answer in 120 s.
With 16 copies of the test on 6 cores, some with slow syncs, 4 of 83 runs failed so, and in 4 more the read took over 20 s. All 8 were the read after the restart, and all had a replica that waited for room for an orphan.

**Cause.** A replica that replays the end of a move waited until a home said that it held the keys, or until the rows were in `orphans`. A home answers only once it has applied its log.
So if keys had moved both ways between two groups since their checkpoints, or away and back, no home could answer. The orphan is what breaks that circle, and a full disk has no room for it.

**Fix.** What must wait is the loss of the rows from the disk, and that happens at a checkpoint, not when the entry is applied. So the entry is applied, and the copy is *deferred*:
until the keys have an owner or the orphan is written, the store takes no checkpoint and no snapshot, and is not deleted. A rescue waits for the copy too. A restart replays the same entry.

| Design | Why not |
|---|---|
| A home answers from what it has applied so far | Checkpoints are of different ages, so the new owner may be waiting before its adoption |
| A home answers from its unapplied log | The log does not show whether an adoption was refused. And a dead target would still stop the source's reads |
| Give up waiting after some time | That is F2 again |

The first guesses were that the log's held room came too late on a starved thread, or ran out. The stuck servers still had all of it.

**Cost.** Up to 128 MiB of memory while copies are deferred. Beyond that a replica waits as before, so a server that replays more moved rows than that on a full disk can still be stuck until it has room.
A group with a deferred copy counts as one whose checkpoint lacks room. No format or message changes.

**Tests.** `LastCopyOnFullDisks.*`, and `DeferredCopy.*` for the rows' safety: each of the three guards (checkpoint, deletion, rescue) has one that fails without it.
Under the same stress the process test passed 132 runs of 132, and its slowest read took 8.4 s.
