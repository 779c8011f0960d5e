# V8: a move of holds, or writes that nobody watched, ended fresh tokens

**Decided.** From level 7 the new ends of relabelled holds, which only backups read, are kept beside the stream, within a quarter of its memory. A backup that misses them reads those keys again.
A group keeps 1 MiB of subscribed ranges, which is over 6,000 short ones, and beyond that joins only the nearest.

## How it showed

A tester of the client libraries had 300,000 watched holds moved, or watched 600 inboxes and wrote a key between them. A token of a few seconds had fallen behind, though no watched key had changed.

## The cause

An adoption logged every hold whole, in case its end had been shifted. Over 512 ranges were widened into one.

## The fix

The first attempt logged only the holds that the target's home had shifted. The story passed, and the reproduction did not: on real processes each move added about 51 ms to every end. That rule stays, and retimes became *attachments*, which covers jumps of the clocks too.
Logging them all had also covered a source that shifts a sealed branch after the target has adopted it. Such a shift is now a gap for backups, which read those keys again, and nothing for watchers.

## Tests

`WatchClaims`: `AMoveOfManyHoldsEndsNoToken`, `AShiftOfManyHoldsEndsNoToken` and `WritesBetweenManyWatchedRangesEndNoToken`; and `src/group/change_stream_test.cc`.
