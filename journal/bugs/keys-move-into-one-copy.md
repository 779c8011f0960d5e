# After a rescue, keys of sound groups were moved to a group with one copy, and lost with its disk

**Status: fixed.** A group with one voter takes no keys from another.

## How it showed

Found by a tester of the operator's tasks. Of six servers, two were lost, and twelve groups were rescued from the third member. The other groups had grown meanwhile.
Within 2.5 s each revived group had taken about 200 keys from them, while most still waited their turn for a second copy. Then the third member's disk was lost, and with it 137 of 1,187 sampled seats that had been on three sound disks.

## Cause

The source of a move drops its rows once the target has committed them. That is safe only if a commit is on two disks, and a revived group commits on one until it has a second voter. Neither the target nor the planner looked at that.

## Fix

- The target decides ([`receiver.cc`](../../src/home/move/receiver.cc)), so this holds for every move, whether for size or for load. While one disk is its quorum, it declines when it is asked.
  If a slice is offered all the same, it logs a refusal, and the source takes the keys back. Below feature level 3 it cannot, and the offer waits for the second voter.
- The planner neither orders moves to such a group nor offers it to busy servers.

Group 0 with one voter still records routes. It holds no rows, and another rescue learns the routes again from the groups.

## Cost

A revived group takes no share of the data or of a surge until it has a second voter. No format changes.

## Tests

`OneCopy.*` and `Planner.SendsNoKeysToAGroupWithOneVoter` fail without the fix. The original case, on real servers, now loses none of 1,209 seats. `Rescue.LosesNoKeysThatMovedWhileGroupZeroHadOneCopy` shows that group 0 needs none.

## Attempt to break it

A tester ran the original case once more, on real servers: groups with one copy took no keys, and none of 1,203 seats was lost. The rest was only read.
A slice that the survivor had logged just before the loss could still be adopted on one disk. That has [since been fixed](a-rescue-adopts-a-slice-on-one-disk.md).
