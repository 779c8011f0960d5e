# F36: a replica was sound before it had stored the entries that followed its snapshot

**Status: fixed.** A refill ends in one way, however it began: the replica catches up, has all of that in a checkpoint, and then reads its store (`Replica::store_refill`).
It begins whenever the replica is empty, is known to have an old disk, or installs a snapshot.

**Found by** a tester of rescues, in the fix of [F20](F20-a-refilled-replica-was-sound-unread.md). Three disks were replaced in turn by ones that garbled a pattern of bytes, and each time the cluster became `healthy`. After a power cut the rescue lacked a sale, and the seat was sold again.

**Cause.** The installation of a snapshot counted as the end of the refill. The sale was later than the snapshot, so it was only in the log, which nobody had read back. An old disk that caught up by entries did not count as refilled at all.

**Cost.** Such a replica makes one early checkpoint, and may read its store twice before `healthy`. It votes and serves meanwhile.

**Limit.** A disk that is old but looks current, and needs no snapshot, is treated as after any restart.

**Test.** `RefilledReplica.NorUntilItHasStoredAndReadTheEntriesThatFollow`, for a snapshot and for an old disk.
