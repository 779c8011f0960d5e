# E11: lagging members never caught up under load

**Decision.** A leader slows its group's writes for a member that they would outrun for ever (`replica/write_throttle.h`).
That begins once the member needs a second snapshot, or has been over a window behind for 10 s without halving that.
The leader then keeps that member's backlog in its log, and bounds it by refusing proposals. The bound falls to one window.
Nodes get every fourth chunk of a snapshot, and a receiver takes three chunks for every four that it replays, so each phase of a copy ends.
The cost is that such a group writes at its slowest member's pace, and waits 0.6 s if that one dies, or 2 s if its disk hangs.

## How it showed

The simulator's kind `five-pairs` failed for 11 of 1,000 seeds [at 0.7.0](../measurements/seeds-of-0.7.0.md), and for 6 of the 256 from 77020000 before this fix. Groups stayed at three or four healthy members for 120 s.

## Cause

A group commits at the pace of its quickest majority, and nothing tied that to the other members. In seed 77020050 two of five fell off the leader's log before any fault, and were sent a snapshot several times a second.
With five replicas and small drawn bounds that is common. With the usual bounds it takes a link or a disk that is slower than the writes.
Entries also went before nodes without limit, so a copy could stand still on a full link.

## Tests

`WriteThrottleTest.AFollowerThatTheWritesOutrunCatchesUp` and `…SoDoesAnEmptyOne` fail without the fix. Two more check that a member which fails is not waited for.

## An attempt that failed

At first any entry that was delivered counted as progress. A member with a hung disk accepted one snapshot after another, and held the writes up for half the time. Now only what it stores counts.

## The seeds that failed at 0.8.0

Five of those six seeds pass. Of 600 new ones from 88000000, 598 passed, and of 2,000 from 89000000, 1,996. Each failure was a wait, and none reported a loss or a wrong answer. The kind's limits and draws are unchanged.

| Seeds | What happens |
|---|---|
| 77020229, 89001930 | Copies go on at their rate limit, which is drawn from 32 KiB a second up, and have not all ended after 120 s. The first passes with four times its rate. The second was not tried so: it began no copy again |
| 89001392 | It ran out of CPU time among slow copies, eight of which had begun again by its 70th second. It was not traced further |
| 88000285, 89000213, 89001562 | Two replaced machines wake. In the first two, which were traced, a partition that comes with them also has a third, sound member demoted. Two old disks are then too many for four voters, so the group rightly waits. That is three faults, where the kind means two |
| 88000405 | A power cut that lay in wait for a write did not count as pending, so the next pair of faults came on top of it. The simulator now counts it |

## A second look

At the start of 0.9.0 three of those six seeds still failed, and 700 new ones from 91000000 all passed. The three were traced with a build that logged each copy's beginning and end.

**Fixed: copies were held far below the pace of the writes** (77020229). Stores of up to 1.5 MB shared 37 KB a second, while their servers took writes much faster.
A server may now send nodes as fast as it applies entries, if that is above the limit (`replica/snapshot_rate.h`). With the usual limit that changes nothing below 48 MiB of writes a second.
`SnapshotTest.ALongRepairKeepsPaceWithTheWrites` fails without it. The first attempt added the two rates, and three tests showed that the limit then gave way to any writes at all.

**Fixed: a leader forgot whom it had paced whenever it lost the lead.** In 89001930 the lead passes back and forth every few seconds. `WriteThrottleTest.AMemberIsStillPacedAfterTheLeadHasBeenAway` fails without the fix.

**Open: a member that takes many seconds for one window is not helped** (89001930, which still failed with both fixes). It installs a snapshot in 2 s, and then takes 35 s for the entries that came with it, often from a former leader.
By reading, the throttle's bounds are the cause. They are in bytes, and here a window is most of a minute's writes. Progress also shows only a chunk at a time, so the member seems to have stalled.
A fix would bound the lag in time, and have receivers report what they have applied. It was not built. `WriteThrottleTest.KnownIssueOneThatTakesSecondsForAWindowCatchesUp` shows the first half.

**Open: two bad disks beside a demoted member** (89001562). Two of four voters [can commit by themselves](../five-replicas.md), so the others cannot tell that they did not, and to go on could lose a confirmed write.
The kind draws that third fault by accident, and its draws were left as they are. `FiveVoters.KnownIssueRefillTwoEmptyDisksOnceADemotedMemberIsBack` shows the wait.
