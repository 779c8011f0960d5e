# E15: the waits of members that are left

**Decision.** [A far member](a-far-member-makes-no-majority.md) now makes a majority, and sealed keys no longer wait for a leader of group 0. Three other cases stay open, each with a test that is expected to fail.
None loses a write or gives a wrong answer. For the first two of them, each known fix would risk a confirmed write.
The third needs a new kind of change of membership, which has not been tried. All were found by developers, in reviews.

## Keys that stayed sealed: fixed

A slice that was sealed for a retired group was not served while group 0 had no leader, since only that leader said whether the slice was adopted.
Now any replica of group 0 that knows no leader answers from what it has applied (`tell_fate_without_leader`).

That was first judged unsafe, since such a replica may have been given up by a rescue, and a wrong answer would drop the slice or let two groups sell its seats.
But a leader never confirmed its answer either, and any answer may be delayed. So an answer from an old committed state is one that the source could always have received.
What is new is a question from a later time. The question therefore carries the version of the asker's directory. A replica answers only if it has applied that one, and its own server's, in the same era, and is not halted.

The cost is one field in the question. The keys still wait if no replica of group 0 that is up has applied the latest directory, or if the asker runs 0.8.0.
Test: `Retirement.ASliceForARetiredGroupIsServedWithoutGroupZero`, which fails without the fix.

## Two sound replicas that are superseded at once

Each learns of a later process at its address, and so no longer counts as established. With two such disks the group waits for a rescue.
The two later processes may have committed a write together, on disks that are now away. The third member would have seen their claims, but the two cannot tell that its disk has not gone back too.
Counting them as sound if that member has run on and knows of no claim may be safe. That must first be shown in [the model](../model-check.md), which was not done.
Test: `Twin.KnownIssueTwoSoundReplicasThatAreSupersededAtOnceCarryOn`.

## A zone's servers die in turn

[H21](H21-the-last-server-of-a-zone-gets-every-group.md) has the attempt that failed. The directory could remember how large each zone was, and so tell a loss from a replacement.
But all that the planner could then do is leave groups at two copies, though the last server has the memory for a third. That trades confirmed writes for load.
Test: `OverfullZone.TheLastServerOfAZoneThatIsMoreThanFullIsNotGivenEveryGroup`.

## A zone is lost while a group has four voters

Voters change one at a time, so a group has four for a moment between three and five. In three zones two of them share one, and its loss stops the group until it is back.
No order of single changes avoids that, nor any weights: of a1, a2, b1 and c, the last two would have to be a quorum, and that misses the quorum a1, a2, b2 of the five. Joint consensus on two votes would, but [recovery](../old-disks.md) relies on one server being in transit at a time.
Test: `FailedOfFive.KnownIssueAGroupSurvivesAZoneOnItsWayToThree`.
