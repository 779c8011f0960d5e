# V8: a move of holds, or writes that nobody watched, ended fresh tokens

**Decided.** From level 7 an adoption puts in the stream only the holds whose ends its home has changed.
A group keeps 1 MiB of subscribed ranges, which is over 6,000 short ones, and beyond that joins only the nearest.

## How it showed

A tester of the client libraries had 300,000 watched holds moved, or watched 600 inboxes and wrote a key between them. A token of a few seconds had fallen behind, though no watched key had changed.

## The cause

An adoption logged every hold whole, in case its end had been shifted. Over 512 ranges were widened into one.

## The fix

The target's home notes in the slice up to which end it has shifted holds.
Logging them all had also covered a source that shifts a sealed branch after the target has adopted it. Such a shift is now a gap for backups, which read those keys again, and nothing for watchers.

## Tests

`WatchClaims`: `AMoveOfManyHoldsEndsNoToken` and `WritesBetweenManyWatchedRangesEndNoToken`; and `src/group/change_stream_test.cc`.

## What is left

Holds whose ends really are relabelled, as after a jump of the clocks, still count against the stream's bound.
