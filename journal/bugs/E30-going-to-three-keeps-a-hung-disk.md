# E30: going to three replicas kept a hung disk

**Decision.** A leader gives a voter up only once those that stay have stored a *trial entry*, which it logs after the change was asked for (`replica/reconfiguration.cc`).
That holds for every removal, and for the successor in a move within a zone or a machine.
The cost is one empty entry and about 50 ms for each change, and that a change waits for the slowest member that stays. No format has changed.

**Found by** a tester of founding and members, in the fix of [E9](E9-going-to-three-kept-the-dead.md). One disk of five hung 0.3 s before `roamtree replicas 3`. Over half the groups kept that replica, and dropped two that worked.

**Cause.** `Leader::status_of` calls a member working until it has stored nothing for 2 s, and both removals take less. A lack of bad news was taken for evidence.

**The same mistake elsewhere.** A vote passed to a successor in the same zone that had only kept up until a second before. And a leaver that stood in for a failed member was dropped as soon as it restarted, or missed two heartbeats.
Such a leaver is now left to be demoted. It is still removed at once if the group has no working quorum with it, since that can save the group. Of two leavers, one that is the last of its zone stays.

**Tests.** `FailedOfFive.GoingToThreeKeepsThreeThatWorkThoughADiskHasJustHung`, `…AVoterThatStandsInIsNotDroppedForRestarting` and `TwoInAZone.*` fail without the fix. The tester's script passes.

**Replaced tests.** Two tests reached their starting state by this very bug: a move ended while a member that stayed had stored none of it. Only a move within a failure domain can still do that, so both now make one.
They are `HostTest.AReplicaFoundDamagedWhileItIsBehind…` and `Leaver.AnOldDiskALaggard…`, which is now in `LeaverOfAZone`. Their faults and checks are the same.
