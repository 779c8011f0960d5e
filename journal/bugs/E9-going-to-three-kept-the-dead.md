# E9: going to three replicas kept the dead, and deleted the living

**Decision.** A leader removes a voter that works only if enough others work to make up the wanted number (`replica/reconfiguration.cc`).
A member *works* if it has recovered, is not stalled, and has answered within two heartbeats. That holds for every move and drain too.
The planner then lets a member that was to leave take the place of a demoted one (`Planner::keep_working_members`), so `replicas 3` ends.
The cost is that a move waits while another member of its group restarts.

## How it showed

A tester who followed the manual killed two of five servers 0.3 s before `roamtree replicas 3`. Every group was left with two healthy replicas, and the next death stopped groups.

## Cause

The planner's view lags by about a second, and its choice was never reviewed. The leader removed healthy voters down to a bare majority.

## Tests

`FailedOfFive.GoingToThreeKeepsTheLivingThoughOthersHaveJustDied` fails without the fix. The tester's script passes.

Two older tests reached their starting state by such a removal: `HostTest.AReplicaFoundDamagedWhileItIsBehind…` and `Leaver.AnOldDiskALaggardAndAnEmptyReplica…`. In both, the member that misses the change now answers heartbeats meanwhile. Its disk misses the same entries, and the checks are the same. On a reviewer's advice, the first also asserts that the change was missed.

## An attempt that failed

The planner first looked for five voters and demoted members in all. But a leader drops a demoted member that is not wanted, so there were four, and the command never ended.

The moment with four voters is [still open](E15-members.md).
