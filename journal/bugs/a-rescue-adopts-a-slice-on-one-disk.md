# A rescue took keys from a sound group, and gave them to one that had one copy

**Status: fixed.** Keys that were on their way into a revived group stay with their sound source, unless they have been used since.

## How it showed

Found by a tester's reading of [an earlier fix](keys-move-into-one-copy.md), and then shown in a story. The leader of a move's target logs the adoption of a slice, and its two other members are lost before they store it.
After a rescue the slice belonged to the revived group, and the source had dropped it from its three disks. The loss of one more disk would have lost it.

## Cause

A rescue commits the whole log of the last copy. It cannot tell whether an adoption there had been committed. If it had, clients may have written to those keys since, so the settlement always honoured it.

## Fix

What matters is not whether it was committed, but whether anything followed. Each replica notes in memory the slices that it has lately adopted, until a write or another move touches them ([`untouched_slices.h`](../../src/group/untouched_slices.h)).
A revived group does not mention such an adoption to the rescue. If the source is sound and still has the rows, it keeps them, as it would if the last copy had never heard of the move. Otherwise the revived group keeps them, as before.

An adoption that was never committed is in no checkpoint, so a restart before the rescue notes it again. A replica that does not know mentions the adoption, which can lose no write.

## Cost

For 10 s after an adoption, each write in that group is compared with the slice's ends. No format changes.

## Tests

`OneCopy.LeavesASliceThatOnlyItHadLoggedWithTheSource` fails without the fix. `Rescue.OneThatWasCommittedWinsThemFromItsSource` and `SoDoesOneThatALoadHasRunInto` show that a slice which has been written to stays with the target.

## Attempt to break it

The change was read for snapshots, salvages and rescues that are cut short, and no fault was seen. Rescues of six servers under recorded load, with moves, lost nothing outside the ranges that they named, but were not aimed at a slice in flight.
