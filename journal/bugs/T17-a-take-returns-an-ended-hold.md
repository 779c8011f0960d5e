# T17: a `take` returned a hold that had ended while it was saved

**Status: fixed.** Every write, with steps or without, asks `HoldEnds::first_end_under` for the first end that it may rest on.
Reads that arrive after that end wait until the write has been applied.

## How it showed

A tester of holds hung the disks during a `take`. A read 0.2 s after the hold's end found that nothing had been taken, and the `take` then returned the hold. Release 0.7.0 has it too.

## Cause

[T10's fix](T10-an-atomic-confirms-an-ended-hold.md) covered only the keys of steps. A claim that passed over a hold had the same fault.

## Fix

A claim, a `take` or a range's deletion counts as resting on every hold between the first and last keys ahead of it, and on those that pins would write there.
The group's first end would be simpler to find, but would hold reads up behind every claim in a group whose holds keep ending.

## Test

`AtomicHolds.AndForATakeThatReturnsTheHold` and `.AndForAClaimThatPassesOverIt` failed before the fix.

## Cost

Such a write descends the tree twice more where there are holds. If one among its keys is in its last 600 ms, the group's reads wait for its commit. This has not been measured.

## What followed

A write without steps waits for the group's time to reach its arrival, not its logging. A hold may end between the two, which is [T24](T24-a-take-is-overtaken-after-its-holds-end.md).
