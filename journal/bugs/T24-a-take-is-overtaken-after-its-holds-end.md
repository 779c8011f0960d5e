# T24: a `take` returned a hold beside a row that was put after the hold's end

**Status: fixed.** Before a home logs a write to several keys that rests on a hold in its last 600 ms, it asks a majority for the time, and has every call that arrives meanwhile do so.

## How it showed

A developer followed up what [T17](T17-a-take-returns-an-ended-hold.md) had not tried. It was shown in a story, and not on real processes.
A `take` arrived 40 ms before the end, and the followers' answers were delayed. A plain put arrived 30 ms after the end. The `take` returned both rows, which were never there at one instant.

## Cause

The `take` was judged by the time in those answers. A plain put asks for no time, so it was logged first, and did not advance the stamps.

## Fix

`HoldEnds::may_be_overtaken`. Any call that overtakes such a write has then brought the stamps up to its own arrival.
To wait until the stamps reach the write's logging was rejected, since holds that end in turn would starve it, as in T13.

## Test

`AtomicHolds.ATakeReturnsNoHoldBesideARowThatWasPutAfterItsEnd` failed before the fix.

## Cost

Such a write takes one more round trip, unless another has within 100 ms. For that long the group's plain writes take one more too, and its reads are not answered on arrival. This has not been measured.
