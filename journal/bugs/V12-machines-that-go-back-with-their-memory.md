# V12: a follower missed that machines had gone back with their memory

**Status: fixed.** Whatever a reader uses to name a point of history now has a random ID of its own.
Each mark has one, and group 0 lists those of the last 32,768.
Each move of watched keys has one, by which readers follow it.
Both mix in what restored memory cannot repeat, such as the time.

**Found by** reading the fix of [V4](V4-a-rollback-goes-unnoticed.md).

**Cause.** A coordinator drew one ID for all its marks. Restored with its memory, it went on with that ID, and soon vouched for the numbers of marks that were lost.
Likewise `ChangeStream::find_adoption` took a cursor that named a move by its number alone, and that number comes again after any rollback.

**Why a list of every mark.** Memory can be saved between any two marks, so no ID can be shared by two. To accept a mark that is too old for the list would have kept the bug for a follower that is away for long.

**Cost.** Up to 256 KiB in group 0's state. A follower that is away while others take 32,768 marks, which is over four hours at the highest rate, counts a rollback though there was none. That stops its standby.

**Tests.** `MarkHistory.ARollbackIsNoticedThoughTheMachinesWentBackWithTheirMemory`, which forks the simulator, and `MarkHistory.ACursorAtALostMoveIsNotTakenForAnotherOfItsNumber`.

The numbers of groups come again too if every server goes back. That misleads no reader, since each cursor now has a digest or such an ID. If only group 0 goes back, see [F14](F14-an-old-group-0-and-a-lost-identity.md).
