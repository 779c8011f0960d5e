# T9: a pinned hold that ended stopped reads of other keys

**Status: fixed.** A pinned row is no part of the backlog of expiry, and delays only the reads that would return it.

## How it showed

A tester of holds stopped the deciding group of a purchase. When the pinned hold ended, scans, counts and fetches of other keys in its leaf were refused. Ten seconds later the whole group slowed its new holds.

## Cause

A read of a leaf waits for its overdue rows to be erased, and a pinned row cannot be. It also counted as the oldest row of a backlog.

## Fix

The expirer goes by the first end of a row that is not pinned. A scan waits for a pinned row only before its bound and its limit. The limit now also bounds its wait for an exclusive pin.
A fetch need not wait at all, since a mirror reads no leaf that has an overdue row.

## Test

`AtomicHolds.APinnedOneThatEndsHoldsUpNoOtherKey` failed before the fix. The tester's script passes.

## Cost

While a group has both pins and an ended hold, each turn descends its tree once more.
