# T18: an `atomic` confirmed a hold that had ended before it was saved

**Status: fixed,** in the same place as [T17](T17-a-take-returns-an-ended-hold.md). A write also rests on the holds that the entries ahead of it in the log will make.

## How it showed

A tester of holds hung the disks, held a seat for 0.1 s, and bought it at once. A read after the hold's end found no sale, and the purchase then succeeded. Release 0.7.0 has it too.

## Cause

The first end was looked up in the applied tree alone.

## Fix

`HoldEnds::first_end_under` asks the logged writes too, before the write joins them, so that its own new holds do not count. That goes for writes to one key as well, except a plain put.

## Test

`AtomicHolds.AndForAWriteWhoseHoldIsStillInTheLog` failed before the fix.

## Cost

While holds are in the log, a write looks each of its keys up in a table. A logged claim counts as holding any key. Reads wait only in such a hold's last 600 ms.
