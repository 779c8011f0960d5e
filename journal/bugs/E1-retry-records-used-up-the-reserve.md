# E1: losing inserts used up the reserve of every disk, and deletes stopped

**Status: fixed.** A write is judged by its retry record as well as its rows (`home/disk_admission.h`). Records may use half the reserve, and the other half is kept for deletes.
A checkpoint that finds no room is begun afresh, so it need not write what has been deleted since, and the log then gives up its free segments.

**Found by** a tester of storage. On disks at their reserve, inserts with request IDs lost to rows of 3,500 bytes. All three disks went to 0 bytes free and stayed there.

**Cause.** Each loser's record holds the value that it lost to, and admission looked only at the row. A failed checkpoint was repeated with the same nodes for ever.

**Options.** Refusing every record at the reserve is simpler, but would stop a hold from being confirmed with a request ID as soon as the disks are short. So a voter now announces a second level.

**Cost.** Below half the reserve, a new write with the caller's request ID is refused unless it deletes rows and does not return them. Repeats are answered. On short disks a write waits for its leaf. A replica's message has a new field, which 0.7.0 ignores.

**What is left.** The small records of deletes are never refused. Nor are those of a `delete-range` or of an `atomic` of erasures that finds no row, or whose condition fails on another group's key. The last holds that key's value.

**Tests.** `FullDisks.KeepHalfTheReserveForDeletes`, `PagerTest.ACheckpointThatIsBegunAfresh*`.

**Attempt to break it.** A tester of full disks found that an `atomic` of deletes with a condition was refused. It is now served, unless the condition fails on a row (`AtomicStory.ACheckedDeleteIsServedOnNearlyFullDisks`).
