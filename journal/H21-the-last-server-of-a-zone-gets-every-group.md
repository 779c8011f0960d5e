# H21: the last server of a zone was given a replica of every group

**Status: partly fixed.** The planner no longer replaces a lost, stalled or misplaced member by a server that holds three times the mean number of
replicas. Those groups stay at two, as for a lost zone. Draining a zone down to one server, founding a cluster with such a
zone, and losing its servers one at a time, still give that server every group.

## How it showed

Of 120 servers in three zones, all but one of a zone's were killed. The survivor went from 13 to 481 groups, and to 1,067 MiB with a budget of 192.

## Cause

A server's share was a cost, and never a limit, while the zone is a hard rule.

## Fix

`Layout::is_full`. The limit follows the mean of the usable servers, so with nine servers or fewer it never binds. A rescued group
with one voter is exempt. So is a drain, which cannot be undone and would never end; it ought to be refused when it is asked for.

The limit counts replicas and not bytes. The 2 MiB or so that each replica takes beyond `--memory-mib` are still not counted.

## Cost

Some groups stay at two replicas where they would have had a third on an overloaded server. `status` shows them as
under-replicated, and does not name this reason.

## Tests

`UnevenZones.TheLastServerOfAZoneIsNotGivenEveryGroupOfTheLostOnes` failed without the fix. The original case, with 60 real servers, now passes.
`UnevenZones.TheLastServerOfAZoneIsNotGivenEveryGroupOfTheDrainedOnes` is expected to fail.

## Attempt to break it

**The fix had brought a new bug, which is fixed.** The servers of a small zone are over the limit from the start. When one died, a new server in its place stopped at the limit, and the other groups stayed at two replicas for good.
Now the limit does not hold while a zone has lost servers, and at least as many that are up. So a server takes at most about one lost server's replicas beyond it.
`PlannerTest.ANewServerTakesThePlaceOfTheOnlyOneOfItsZone` failed before that.

**That mending brought part of the bug back.** It was found by reading, and a test confirmed it. If a zone's servers die one at a time, each repaired before the next, the zone never has more lost than up. The limit then never holds, and the last server
gets every group. `UnevenZones.TheLastServerOfAZoneIsNotGivenEveryGroupOfThoseLostInTurn` is expected to fail. A fix that is left is to let a server pass the limit only as far as the lost one had.

## Known issue

If one of three zones is drained down to a few servers, loses the others one at a time, or is founded with only a few, those servers are given a replica of every
group, whatever their memory and disk. That takes a large cluster, and an operator's action or neglect. Keep zones of about equal size, replace dead servers, and add a
zone's new servers before draining its old ones.
