# H21: the last server of a zone was given a replica of every group

**Status: partly fixed.** No server is given more replicas than it has memory for, and `status` says what waits for room. Within its memory, the last server of a zone whose servers die in turn can still be given every group.

## How it showed

Found by the audit before this round. Of 120 servers in three zones, all but one of a zone's were killed. The survivor went from 13 to 481 groups, and to 1,067 MiB with a budget of 192.

## Cause

A server's share was a cost, and never a limit, while the zone is a hard rule.

## Fix

A server's *share* is 12 replicas by default, or the mean of the usable servers if that is more. All of this is in `balance/layout.cc`, but for the drain.

- **Memory** bounds all that follows. Each server reports how many replicas it has memory for (`server/memory.cc`): the twelve that its budget counts, and as many more as fit in the third that it is to be given beyond its budget.
  Each of those is taken to need 2 MiB and the tail of its log. That makes 37 with `--memory-mib 192`, 68 with the default, and 239 with 4,096.
- **Repair** gives no server over three shares, nor over three times the mean while most of its zone is lost. The other groups stay at two replicas, as for a lost zone, and `status` says why. Group 0 is exempt, and so is a rescued group with one voter.
- **A drain** of a live server is refused when it is asked for, if it could not end within that limit. One of a dead server is accepted, and waits like a repair.
- **Founding and growth** make no group that would give a server over two shares. That leaves room to repair the loss of a third of a zone.
- It must stay possible to replace a server. So in a zone of two, and in one that is beyond the limit even with all its servers up, the others may carry one server's replicas beyond three shares, as far as their memory allows.
  `status` names a server that holds over three shares, or more than it has memory for.

The limit counts replicas and not bytes. With exactly three zones each holds all the data, however few its servers and its groups; only the check of free space ([H1](H1-a-copy-fills-the-disk.md)) guards their disks.
A server with an older program reports no limit of memory, and an older planner heeds none. Nothing is taken from a server that is started again with less memory.

## Cost

- Some groups stay at two replicas where they would have had a third on an overloaded server.
  **That is a weaker promise of repair than 0.3.0's,** which replaced a lost server "if there is another machine to take" its groups, and set no limit. Keeping that promise is what overloaded the last server, and losing that one as well mends nothing.
- Group 0 and a rescued group with one voter are outside the limits. That takes nothing from 0.3.0, which had none. It is weaker than the guarantees were at commit 2759536, which said that "no server" gets over three shares.
  That was untrue of rescued groups even then. Group 0 was exempted later: it holds no records, and nothing else is repaired if it loses its majority.
- If one of three zones has under a sixth of the servers, the cluster has fewer groups: 24 for each server of that zone. Some servers of the other zones then hold less, or nothing.
- A large cluster can no longer go from three zones to two by draining live servers alone. The last of the zone's must be stopped first, and their groups have two replicas meanwhile.
- A cluster can shrink only as far as its memory allows: with the default, to about a fifth of its greatest size. A server that an older program has filled beyond its memory must be replaced by a larger one, or by several.
- One field in a report and one in a status. Nothing is stored.

## Tests

`UnevenZones.*`, `PlannerTest.TheOnlyServerOfAZoneIsNotGivenEveryGroupAsTheOthersGrow`, `FoundCluster.GivesNoServerOverTwiceItsShare` and `Status.SaysWhenOnlyFullServers…`. The original case, with 60 real servers, passes.
`FoundCluster.KeepsZonesApartEvenWhenTheyAreUnequal` used to require that the only server of a zone be given all 44 groups, which is the bug. It now requires 24.

Somebody else read that change, and found it as strict: the zones must still be apart, and both counts are still exact. They also read the two changes to `PlannerTest`'s model of the servers.
It repeats the counts of silence, and reports a newcomer as in step while a voter is down. Real servers do both, though a real newcomer first needs time for its copy. No check or limit was changed.
With the fix taken out, seven tests failed: three of `UnevenZones`, the three others named above, and `…KeepsZonesApart…`.

`LittleMemory.*` and `Status.SaysWhenAServerLacksTheMemory…` test the limit of memory, and `PlannerTest.TheSurvivorsOfAZoneThatIsMostlyLost…` that of the mean. All five fail with those limits taken out, and so does the replaced test below.

## Replaced tests

`PlannerTest.TheLastServerOfAZoneThatIsMoreThanFullIsNotGivenEveryGroup` was for a while made to pass by having its servers report the least memory, which allows 37 replicas. A review found that this was not as strict:
with the default memory the last server is given 68 of the 96 groups, and if none is reported, all 96. So it is back as it was, and expected to fail. The narrower case is now `…IsGivenNoMoreThanItsMemoryAllows`.

## Attempts to break it

The first fix limited repair alone, to three times the mean. A review found that a new server could then not take the place of one in a small zone, which was over the limit from the start.
The mending of that lifted the limit for a zone with as many servers up as lost, and a second review found that servers which die one at a time then still left every group to the last.
The present rule looks at how full the zone is, and not at how many have died. `PlannerTest.ANewServerTakesThePlaceOf…` hold it to the first find, and `UnevenZones.…OfThoseLostInTurn` to the second.

In a zone that is overfull already, the directory does not tell a loss from a replacement. Refusing both would leave groups at two replicas until the zone had been enlarged, which is worse.
So both are allowed, within the server's memory.

The restored test was compared with the original, and is the same line for line. The narrower one is kept beside it.

## Attempt to break it

A tester killed seven of a zone of eight in turn, in a new cluster, and the last was given all 97 groups, where the limit was about 52. Killed all at once, they left it 55.
Dead servers that hold nothing are not counted, so a zone that has shrunk to two had no limit. That led to the limit of memory.

That case was run again on 24 real servers with `--memory-mib 192` and a million keys. The last server stopped at 37 groups and group 0, in 66 MiB, and `status` said why the others waited.
Two new servers in that zone then made the cluster healthy, and `verify` found it sound.

Another tester used 15 real servers of 192 MiB in three zones. One zone was drained to two, a further drain was refused, and the next server was killed.
The last stopped at 37 groups and group 0, also after it was wiped, and a new server made the cluster healthy.

## An attempt that failed

Dead servers that hold nothing stay in the directory for an hour, so they were counted as part of their zone until then, unless drained. The test above then passed.
But it blocked a repair that is needed. When both servers of an overfull zone of two died in turn, two new ones could not finish taking their places (`PlannerTest.NewServersTakeThePlacesOfBothOf…`, which failed).
Half way through that, the zone has two live servers, a dead one that holds nothing and a dead one that holds replicas, as has a zone of four that has lost two. The directory does not say which it was, and a planner may be new. The change was not kept.

## Known issue

If the servers of one of three zones die one after another, with time for repair in between, the last can be given a replica of every group, as far as its `--memory-mib` allows: 68 by default.
Nothing is lost, but that server may be overloaded. `status` names it once it holds over three times its share. Add servers to that zone.
