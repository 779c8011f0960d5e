# D20: a pipeline that took over a second to send was refused

**Status: fixed.** The time in which the gateway reads a burst to its end is no stall.

## How it showed

A tester of [D14](D14-a-pipeline-in-a-cut-undoes-a-sale.md)'s fix sent 4 MB at 20 Mbit/s, beside a reader of those keys.

## Cause

The gateway held the first write, and took its own silence for a stall.

## Fix

A stall counts from the last input that was read ahead, unless it had begun before.

## Test

`SequencerTest.ABurstThatTakesLongToComeIsNoStall` fails without the fix.
