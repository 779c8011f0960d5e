# E11: lagging members never caught up under load

**Decision.** A leader slows its group's writes for a member that they would outrun for ever (`replica/write_throttle.h`).
That begins once the member needs a second snapshot, or has been over a window behind for 10 s without halving that.
The leader then keeps that member's backlog in its log, and bounds it by refusing proposals. The bound falls to one window.
Nodes get every fourth chunk of a snapshot, and a receiver takes three chunks for every four that it replays, so each phase of a copy ends.
The cost is that such a group writes at its slowest member's pace, and waits 0.6 s if that one dies, or 2 s if its disk hangs.

## How it showed

The simulator's kind `five-pairs` failed for 11 of 1,000 seeds [at 0.7.0](seeds-of-0.7.0.md), and for 6 of the 256 from 77020000 before this fix. Groups stayed at three or four healthy members for 120 s.

## Cause

A group commits at the pace of its quickest majority, and nothing tied that to the other members. In seed 77020050 two of five fell off the leader's log before any fault, and were sent a snapshot several times a second.
With five replicas and small drawn bounds that is common. With the usual bounds it takes a link or a disk that is slower than the writes.
Entries also went before nodes without limit, so a copy could stand still on a full link.

## Tests

`WriteThrottleTest.AFollowerThatTheWritesOutrunCatchesUp` and `…SoDoesAnEmptyOne` fail without the fix. Two more check that a member which fails is not waited for.

## An attempt that failed

At first any entry that was delivered counted as progress. A member with a hung disk accepted one snapshot after another, and held the writes up for half the time. Now only what it stores counts.
