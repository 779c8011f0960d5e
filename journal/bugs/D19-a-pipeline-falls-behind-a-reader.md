# D19: a pipeline fell ever further behind beside a reader

**Status: fixed.** While a long pipeline awaits an acknowledgement, it reserves the keys that it is about to write, for 80 ms at most.

## How it showed

A tester of [D14](D14-a-pipeline-in-a-cut-undoes-a-sale.md)'s fix had ioredis write 250 times a second beside a reader of that range. A fifth of the writes ran.

## Cause

Each write waited for an acknowledgement, and meanwhile the reader used the next key.

## Fix

`gateway/reservation.h`. The evidence is as strict as before. Others' commands on those keys wait, and the rest after each reservation is a quarter of its length.
Letting one acknowledgement vouch for the next 50 ms was rejected, since a cut that short could then undo a sale.

## Test

`SequencerTest.OneAcknowledgementServesManyWritesBesideAReader` fails without the fix.

## Cost

There is one reservation at a time, so many pipelines on the same keys are still slower than in 0.7.0.
