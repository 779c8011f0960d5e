# L8: a replaced machine that boots, and another's lost disk, erase a write that a running server holds

**Status: fixed.** A replica *claims* its address between its two surveys, and the other members store the claim. A disk that knows only an earlier claim is old, and counts as one of the two bad disks that [stop a group](L2-two-empty-disks-set-a-group-back.md).

## How it showed

B's machine was replaced, and a write was confirmed by A and the replacement. A lost its disk, and B's old machine booted. The three carried on without the write, and later overwrote the replacement.

## Cause

C knew of a later process at B's address, but the old machine only drew a higher generation, and stayed established.

## Fix

`HardState::claims` is a second table, which travels with the generations. Generations themselves would not do: a server that starts once without its volume takes one too, and the volume would then seem old.
An asker also compares each answer's claim with the latest that it knows, since the old disk may answer before it has heard that it is old.

Not every old disk can be recognised. A copy taken since the server's last start has the latest claim, and one that an older program wrote last has none.

## Cost

Each start takes one more sync on the members that it asks. A log record that states the generations also states the claims, about 50 bytes. Older programs ignore them, and drop them.

## Tests

Both cases of `ReplacedMachine.AndAnEmptyDiskDoNotOutvoteTheOnlyCopy` fail on 2d7bd97. In the second, C is demoted during the replacement; the model showed that claims in answers alone would miss it. The original story passes.

## Replaced tests

`OldDisk.ABestLogThatWasNeverSyncedIsNotWaitedForForever` hung A's disk after B's first question, so that A could still answer. A now has to store the claim too, so the disk hangs after that. The checks are the same.

## Attempt to break it

- The [model](../model-check.md) broke the first draft, in which claims travelled only in answers. That was mended before the fix was merged. The loss remains while a member that was demoted during the replacement has not heard from a leader since.
- By reading, the table of claims keeps the 16 highest, and the lowest are those of the members that have run longest. So after 16 other servers have passed through a group, such a member's old disk may not be recognised. That was not reproduced. The table now spares the members.

The replaced test was reviewed. It still has the replica conclude a survey on an unsynced log, and asserts so.
