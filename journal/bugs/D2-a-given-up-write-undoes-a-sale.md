# D2: a write that its client had given up undid a later sale

**Status: fixed.** A close is dated by the earliest that it can have happened, and never by when the gateway notices it. `gateway/presence.h` has the rules.

## How it showed

A tester of the gateway cut the network for 5.5 s. redis-rb timed out, closed, and sold the seat on a new connection; the kernel then delivered the first `SET`. A long pipeline did the same, since its close was stuck behind unread commands.

## Cause

The sequencer dated a hang-up from when it heard of it, so it found no use of the key since.

## Fix

A connection is known to have been open only at its last reply. `KeyUses` notes every use, in bounded memory. No write begins if its client has left or stalled, and another connection has used the key since. After a silence a write is held for a few round trips, in case its close is just behind it.

At first the cut still undid all 20 sales. The kernel sent the data again without the close, which followed only our delayed acknowledgement, 44 ms later. The gateway now acknowledges such input at once.

## Test

`test_a_write_that_comes_late_together_with_its_close` fails on 0.7.0. `SequencerTest` has the stall and the hold. Both of the tester's scripts pass.

## Cost

One insertion in a hash table for each call, and up to about 24 MiB. A write after 0.2 s of silence takes 5 ms and four round trips longer. Some writes are refused after a stall or a late half-close.

## The attempt to break it

A tester of the gateway cut the network for 2 s in the middle of a pipeline. It ran on, and overwrote 24 of 30 later sales: a reply that was only queued counted as a sign of life.
A connection that had been busy for 0.2 s then asked the kernel every 20 ms whether it was sending again. That had holes too, and [D14](D14-a-pipeline-in-a-cut-undoes-a-sale.md) replaced it.
The same tester found that a long pipeline is refused after a pause of the gateway, even with no rival. That is a cost, and is in the manual.
