# E15: the waits of members that are left

**Decision.** [A far member](a-far-member-makes-no-majority.md) now makes a majority. Four other cases stay open, each with a test that is expected to fail.
None loses a write or gives a wrong answer. The first three were judged by reading, and no fix was built, since each known one would risk a confirmed write.
The fourth needs a new kind of change of membership. All were found by developers, in reviews.

## Keys that stay sealed

A slice that is sealed for a retired group is not served while group 0 has no leader, since only that leader says whether the slice was adopted.
Any replica of group 0 could answer from its own state. But one without a leader may be about to be given up by a rescue, or may have been already, and cannot tell.
A wrong answer drops the only copy of the slice, or lets two groups sell its seats.
Test: `Retirement.KnownIssueASliceForARetiredGroupIsServedWithoutGroupZero`.

## Two sound replicas that are superseded at once

Each learns of a later process at its address, and so no longer counts as established. With two such disks the group waits for a rescue.
The two later processes may have committed a write together, on disks that are now away. The third member would have seen their claims, but the two cannot tell that its disk has not gone back too.
Counting them as sound if that member has run on and knows of no claim may be safe. That must first be shown in [the model](model-check.md), which was not done.
Test: `Twin.KnownIssueTwoSoundReplicasThatAreSupersededAtOnceCarryOn`.

## A zone's servers die in turn

[H21](H21-the-last-server-of-a-zone-gets-every-group.md) has the attempt that failed. The directory could remember how large each zone was, and so tell a loss from a replacement.
But all that the planner could then do is leave groups at two copies, though the last server has the memory for a third. That trades confirmed writes for load.
Test: `OverfullZone.TheLastServerOfAZoneThatIsMoreThanFullIsNotGivenEveryGroup`.

## A zone is lost while a group has four voters

Voters change one at a time, so a group has four for a moment between three and five. In three zones two of them share one, and its loss stops the group until it is back.
No order of single changes avoids that. Joint consensus on two votes would, but [recovery](old-disks.md) relies on one server being in transit at a time.
Test: `FailedOfFive.KnownIssueAGroupSurvivesAZoneOnItsWayToThree`.
