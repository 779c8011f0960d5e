# F2: a server deleted the last copy of a group

**Status: fixed for a replica that has moved away, and open for a start from snapshots of different ages.**
A former replica is deleted only once its group has a leader, and a majority of sound replicas whose logs have got as far (`control/former_replicas.h`).
It is set aside if the leader's log is of another era or behind it, and kept until either is known.

**Found by** a tester of the operator's tools. A server had been replaced in a group, whose members were then all lost. Started for the rescue, as the manual says, it deleted its copy within a second.

**Cause.** It went by the directory alone, which says where a group should be.

**Fix.** It asks the group's members for their status, which servers of every release answer.

**Cost.** A former replica keeps its room for as long as its group has no sound majority.

**Test.** `FormerReplica.IsKeptUntilItsGroupHasASoundMajority`.

**What is left.** A tester of recovery found a second way. Keys move from one group to another, and then all the target's disks go back, and one of the source's.
That old replica has the last copy, but its own group is sound and ahead of it. So it catches up and applies the move, or is deleted, by the new rule too. The tester's script still shows that.
A fix must keep the old store before it catches up, and a server that has rebooted cannot yet tell that its disk is old.
