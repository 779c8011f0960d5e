# T4: holds ended late if a server died as five replicas became three

**Status: fixed.** A group of four voters is anchored anew, without the member that has left, before it gives up another.

## How it showed

A tester of consensus killed one server as `roamtree replicas 3` began, with no synchronised clocks. Every hold of some groups ended about a second late.

## Cause

Three voters with five anchors need all three votes, since two need not include one that dated a hold. If the dead server was one of the three, that passed for an outage.

## Fix

With at most four anchors, two votes of three always do. `must_shed_an_anchor` tells both the timekeeper and the reconciler when that step is due. A demotion does not need it, since the three that remain then are alive.
To go on counting the former voters' clocks was rejected, since no read confirms that they have spoken.

## Test

`FiveBecomeThree.AndAHoldEndsOnTimeThoughAServerDies` failed for three of five victims before the fix. The tester's script passes.

## Cost

Beside a server that has just died, the change takes up to a second longer.
