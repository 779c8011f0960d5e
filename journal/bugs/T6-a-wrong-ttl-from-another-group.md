# T6: an `atomic` told a wrong `ttl` for another group's hold

**Status: fixed.** An end travels with a reading of its own group's time, and the deciding home restates it.

## How it showed

A tester of holds paused two of five machines with their clocks for 8 s. An `atomic` that then lost to a hold with 6 s left was told 14 s, or none.

## Cause

The failed step's end was in its own group's time, and was sent to the caller with the deciding group's.

## Fix

The answer to a PREPARE has the part's time, in a field that replies had already. `restate_ends` moves the ends by the least difference that the round trip proves.
Up to 40 ms it moves nothing, so that groups which agree give the same `expires_at` as a `get`. A part on a server of 0.7.0 tells no time, and is treated as before.

## Test

`AtomicHolds.TheirTimeLeftIsRightThoughTheGroupsTimesDiffer` fails without the restating. Its first form, with a pause of 4 s, passed even so, and was replaced by one of 0.8 s. The tester's script passes.

## Two more of the kind

A tester of time saw an `atomic` that failed on a hold made by its own earlier step get a `ttl` of 28 or 12 s for 20. A part told its time only if it had *found* a hold. It now does so if it makes one too (`AtomicHolds.SoIsThatOfOneWhichAnEarlierStepHasMade`).

New holds all began at the latest of their groups' times, so those in a group that was behind lasted up to a second too long, against the guarantee.
From feature level 7 the commit record says how far each part is behind, and each start is restated (`AtomicHolds.NewOnesEndOnTimeThoughTheGroupsTimesDiffer`). Such holds end together, but their `expires_at` differ as their groups' times do.
A difference of less than 40 ms and the part's round trip cannot be told from a delay, and stays.
