# T2: one monotonic clock that skipped ahead ended holds early

**Status: fixed.** No clock votes for another. A home stamps only the time that most members have themselves told it, and asks them when a hold is due.

## How it showed

A tester of holds made the home's monotonic clock skip by 0.9 s twice a second. Bob was sold Alice's seat seconds before her hold of 20 s had ended.

## Cause

The home advanced each member's last vote by its own clock, for up to a second. Just after a skip it thus spoke for a majority, and stamped its own time. The two right clocks were then anchored forward to that stamp.

## Fix

`MemberClocks::attested_ms` takes each vote as it was heard. Stamps go by it, and so does the time that an offer states: a story showed that a skip at the source shortened moving holds as well.
The reckoned time remains for scheduling and for `ttl`. The expirer asks the voters for their clocks when the first hold is due, and the mover before each offer from a group with holds.

To distrust the reckoning only after a visible skip was rejected. A skip looks like a stall, and a clock that runs at three times the rate never skips, but did the same harm.

## Test

`RacingClock.ThatSkipsNearlyASecondEndsNoHold`, `RacingClock.NorOneThatRunsAtThriceTheRate` and `MovedHold.LosesNothingToASkipOfItsSourcesClock` failed before the fix. The tester's script passes.

## Cost, and what is left

In an idle group an erasure takes one more round trip. So does a move from a group that has holds, and without synchronised clocks they gain a packet's delay more.

By reading, a member that has just rebooted is still anchored by a vote that may be a heartbeat old. A skip of the home's clock within that heartbeat would be passed on to it. That takes two faults at one moment, and was not tried.
