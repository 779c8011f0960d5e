# F10: a missed move after a start from old disks, and another cluster's store of level 0

**Status: the store is fixed. The missed move cannot be, while the servers that know of it are silent.**
A store that names no cluster is foreign if the log beside it does name one, and states another index.
It is set aside, no rescue uses it, and it ends in `orphans`.

**Found by** reading, in [disks-of-different-ages](disks-of-different-ages.md) and [salvage-gives-wrong-rows](salvage-gives-wrong-rows.md).

## The store

**Cause.** Stores of level 0 have no names and must still open, so any was believed. But a program that names its log also names each checkpoint, and the only unnamed store that it can own is the one that it first found (`Checkpoint::check_fits`).
If the log is of level 0 too, no file says whose either is.

**Test.** `ForeignFiles.NorIsOneThatNamesNoCluster`.

## The missed move

Let all of the source's disks and two of the target's go back to before a move, while the target's third is down. The five that run have the same disks, and hear the same messages, as after a power cut at the time of the copies from which one server does not return.
To wait in the one case is to wait in the other, and then one dead server would stop every group after each power cut.

If only servers that the old directory does not list know of the move, even that would not help. The restored servers are then a whole cluster, and cannot know that there is anybody to wait for.
In both cases the source stops once such a server is heard.

**Test.** `ColdStart.KnownIssueAMoveThatOnlyADeadServerKnowsOfIsFound` is expected to fail.
