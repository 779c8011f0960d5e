# E2: a server that had filled up stayed full after every row was deleted

**Status: fixed.** A replica that has waited for room gives up its copy, if the group as it is now will then fit (`control/replicas_in_the_way.h`).
That takes the evidence of [F2](F2-the-last-copy-was-deleted.md), by the same code (`control/successors.h`). A log that has no room gathers no more than about 1 MiB.

**Found by** a tester of disks, who loaded rows until the smallest of three disks was full, and then deleted them all.

**Cause.** A delete frees room only once it has been logged and checkpointed, and a snapshot only once it has been built. Each needs room.

**Two at once.** Two full voters are each sound in the other's eyes. So a voter counts another only if that one's log is strictly further, or if the leader knows that only the first lacks room.

**An attempt that failed.** Giving up stores alone passed the tester's script, and failed on a disk of 128 MiB. All twelve stores were deleted, and the log still could not write the batch that it had gathered meanwhile, before which it frees nothing.
So a server whose log is jammed now takes no entries, and one that is full takes no large ones for a group that can do without it.

**Cost.** While it is refilled, the replica counts as one whose disk was wiped. A leader whose own log is jammed refuses writes until it has handed its groups over. Nothing is given up under a leader of 0.7.0, which does not report the size of a copy.

**Tests.** `OldCopyOnAFullDisk.*`, `FullDisks.OfTwoFollowersDoNotGiveUpTheirCopiesOnEachOthersWord`, `test_a_server_that_filled_up_recovers_once_the_rows_are_deleted`.
