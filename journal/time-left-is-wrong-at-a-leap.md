# For a moment after a leap, a client misstates the time that a hold has left

**Status: open.** The hold itself ends on time.

## How it showed

Found by a tester of the clocks, in the fix of [wrong-clocks](wrong-clocks-end-holds.md). Over six leaps, 320 of 5,809 reads gave a `ttl` that was wrong by the whole jump, either way, for some tenths of a second each time.

## Cause

A reply holds the time at which the row ends, and the client subtracts its own estimate of the cluster's time. The row and that estimate do not leap at the same moment.

## A fix that is left

Each reply that shows a hold, also from a copy or a mirror, could carry the time of its group. That was not tried.

## Tests

`DoubtfulTime.KnownIssueTheTimeLeftIsMisstatedJustAfterALeap` is expected to fail.

## Known issue

When the servers follow a jump of their clocks, the `ttl` that a read reports may be wrong by the whole jump, until the client has learnt the new time. That took some tenths of a second in a test. The hold itself is not affected. Read again if a `ttl` is implausible.
