# F2: a server deleted the last copy of a group

**Status: fixed** for a replica that has moved away, and for rows that have moved to another group.
A former replica is deleted only once its group has a leader, and a majority of sound replicas whose logs have got as far (`control/former_replicas.h`).
It is set aside if the leader's log is of another era or behind it, and kept until either is known.

**Found by** a tester of the operator's tools. A server had been replaced in a group, whose members were then all lost. Started for the rescue, as the manual says, it deleted its copy within a second.

**Cause.** It went by the directory alone, which says where a group should be.

**Fix.** It asks the group's members for their status, which servers of every release answer.

**Cost.** A former replica keeps its room for as long as its group has no sound majority.

**Test.** `FormerReplica.IsKeptUntilItsGroupHasASoundMajority`.

## Rows that have moved on

**Found by** a tester of recovery, and again by the developer of F31. Keys move from one group to another, and then all the target's disks go back, and one of the source's.
That old replica has the last copy, but its own group is sound and ahead of it. So it caught up and applied the move, or was deleted, and the rescue said `LOST`.

**Cause.** Evidence about a group was taken for evidence about all the keys that it ever had.

**Fix** (`control/last_copies.h`). A copy lets go of rows only once some group's home has said that it holds their keys at their epoch or a later one, or once they are durable in `orphans`.
One guard covers the end of a move that a replica applies after its start, a snapshot, the deletion of a former replica or of one that is in the way, and that of a quarantined copy.
A rescue has the replicas that are still behind copied to `orphans` before it reads those, and reads the quarantine too. The question is `OwnershipQuery`, which older releases answer, so no level is needed.

| Design | Why not |
|---|---|
| Set the replicas aside if the disk is old | A server that has rebooted cannot tell, and one that was merely down has a last copy too |
| Wait for the evidence, however long | One dead group would keep others from catching up, and two new leaders would wait for each other |
| Withdraw the replica to the quarantine | It would count as lost, and two of those stop a sound group |
| Always copy only the rows in question | A replica with no leader applies nothing, so rows that are only in its log would be missed |
| Always copy the whole replica | Its log may hold the move's end by then, and whoever reads the orphan would apply that |

The first version believed any snapshot that had the keys. A story showed that group 1 may have them empty, from a rescue, so across eras group 1 is no evidence.

**Cost.** A round of questions to all groups when such rows are to go. If a new owner has no leader, catching up takes 0.2 s longer, or with a snapshot 1 s and a copy of the replica. With no room for that copy the replica waits, except at the end of a move ([E39](E39-homes-waited-for-each-other-on-full-disks.md)).
The orphan is left for the operator if the server restarts before the evidence comes, or if the replica was behind across a rescue.

**The copy filled a store's holes.** A tester of forks saw stores of under 1 MiB become orphans of 10 MiB, and fill a disk whose room had been checked, so that the replica never caught up. The copy now keeps the holes (`DamagedFileTest.ACopyInOrphansKeepsTheHolesOfItsStore`). A deleted store that is put back still fills them, as in 0.8.0.

**Not covered.** A replica that is running and in step drops the rows at the end of a move, on the target's word, as it must.

**Tests.** `LastCopy.*`, and `test_an_old_disk_keeps_the_rows_that_moved_to_groups_which_went_back`.

## A move whose end is in the copy's log

**Found by** the developer of the fix above. A copy that had the end of a move in its log, but not in its checkpoint, counted as having given the rows up. So a snapshot or a deletion erased their last copy.

**Fix** (`control/ended_moves.h`). The guard counts those keys too. The rescue's reader of orphans replays such a copy once more, as far as the entry before the end, and takes only that move's keys from it.
Cutting the orphan's log instead would have needed a copy of the replica for each move, and done nothing for one in quarantine.

**Cost.** Replicas are copied to `orphans` in a few more cases. A rescue replays an orphan once more for each such move whose keys it wants.

**Limits.** `backup-orphans` still replays the whole log, so only a rescue gets those rows. A replica that has applied the end and taken a checkpoint has no rows left to keep.

**Tests.** `LastCopyBeforeAnEndedMove.*`, all three of which fail without the guard.
`Rescue.NamesLostKeysBeforeItGivesThemANewOwner` then failed, since the rescue found the keys that it was to call lost. That story now has checkpoints every 500 ms, so that no copy has them, and the same assertions.
