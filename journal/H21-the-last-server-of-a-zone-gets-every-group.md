# H21: the last server of a zone was given a replica of every group

**Status: partly fixed.** Neither repair, nor a drain, nor founding or growth now piles a cluster's groups on a few servers. What is left concerns a zone that an older program has overfilled already.

## How it showed

Found by the audit before this round. Of 120 servers in three zones, all but one of a zone's were killed. The survivor went from 13 to 481 groups, and to 1,067 MiB with a budget of 192.

## Cause

A server's share was a cost, and never a limit, while the zone is a hard rule.

## Fix

A server's *share* is 12 replicas by default, or the mean of the usable servers if that is more. All of this is in `balance/layout.cc`, but for the drain.

- **Repair** gives no server over three shares. The other groups stay at two replicas, as for a lost zone, and `status` says why. Group 0 is exempt, and so is a rescued group with one voter.
- **A drain** of a live server is refused when it is asked for, if it could not end within that limit. One of a dead server is accepted, and waits like a repair.
- **Founding and growth** make no group that would give a server over two shares. That leaves room to repair the loss of a third of a zone.
- It must stay possible to replace a server. So in a zone of two, and in one that is beyond the limit even with all its servers up, the others may carry one server's replicas beyond it.

The limit counts replicas and not bytes. With exactly three zones each holds all the data, however few its servers and its groups; only the check of free space ([H1](H1-a-copy-fills-the-disk.md)) guards their disks.
The 2 MiB or so that each replica takes beyond `--memory-mib` are bounded now, but still not counted in it.

## Cost

- Some groups stay at two replicas where they would have had a third on an overloaded server.
- If one of three zones has under a sixth of the servers, the cluster has fewer groups: 24 for each server of that zone. Some servers of the other zones then hold less, or nothing.
- A large cluster can no longer go from three zones to two by draining live servers alone. The last of the zone's must be stopped first, and their groups have two replicas meanwhile.

## Tests

`UnevenZones.*`, `PlannerTest.TheOnlyServerOfAZoneIsNotGivenEveryGroupAsTheOthersGrow`, `FoundCluster.GivesNoServerOverTwiceItsShare` and `Status.SaysWhenOnlyFullServers…`. The original case, with 60 real servers, passes.
`FoundCluster.KeepsZonesApartEvenWhenTheyAreUnequal` used to require that the only server of a zone be given all 44 groups, which is the bug. It now requires 24.

Somebody else read that change, and found it as strict: the zones must still be apart, and both counts are still exact. They also read the two changes to `PlannerTest`'s model of the servers.
It repeats the counts of silence, and reports a newcomer as in step while a voter is down. Real servers do both, though a real newcomer first needs time for its copy. No check or limit was changed.
With the fix taken out, seven tests failed: three of `UnevenZones`, the three others named above, and `…KeepsZonesApart…`.

## Attempts to break it

The first fix limited repair alone, to three times the mean. A review found that a new server could then not take the place of one in a small zone, which was over the limit from the start.
The mending of that lifted the limit for a zone with as many servers up as lost, and a second review found that servers which die one at a time then still left every group to the last.
The present rule looks at how full the zone is, and not at how many have died. `PlannerTest.ANewServerTakesThePlaceOf…` hold it to the first find, and `UnevenZones.…OfThoseLostInTurn` to the second.

In a zone that is overfull already, the directory does not tell a loss from a replacement. Refusing both would leave groups at two replicas until the zone had been enlarged, which is worse.
`PlannerTest.TheLastServerOfAZoneThatIsMoreThanFullIsNotGivenEveryGroup` is expected to fail.

## Attempt to break it

A tester killed seven of a zone of eight in turn, in a new cluster, and the last was given all 97 groups, where the limit was about 52. Killed all at once, they left it 55.
Dead servers that hold nothing are not counted, so a zone that has shrunk to two has no limit. That is not mended.

## Known issue

If the servers of a zone of up to about nine die or are drained one at a time with none added, the last can be given a replica of every group, whatever its memory, and `status` says nothing of it.
So can the last of a zone that an older release has overfilled. No data is lost by that. Replace a zone's dead servers, and add its new ones before draining the old.
