# The checker gave no verdict on holds that ended just before they were overwritten

**Status: fixed.** The history has a valid order, so the fault was the checker's. When a write replaces a hold that may have
ended, without looking at it, the search over several keys now lets the hold vanish first and places the reads that then hold.
That is no longer a choice to go back to. The rules that a history must meet are the same.

## How it showed

The maintainer ran `roamtree-sim --seed 36` at 10d9e9d9, and it ran out of CPU time in `check::find_order`. The simulator saved
`--history` only after the check, so the history had to be taken from a debugger. It is now saved before each check as well.

## Cause

A scan of 350 ms found many keys absent. Their holds had ended, and loads wrote them again while it ran.
The search placed each row of a load without ending the old hold, and learned only at the scan's end that this was wrong.
It went back for one key at a time, and so undid what it had mended on the keys that were written later.
An old `take` of unknown outcome, with a limit of five, could also explain any five of the keys, and each such choice had to be refuted.

## Fix

`PartialOrder::place_reads_after_expiries`. It accepts no history that has no order: it ends a hold only where the search
could already do so as a move. It hides no order either: the write leaves the same cells, and only more reads are placed.
Only keys that the move writes are ended, so [the blame for a dead end](../checking-batches.md) stays right.

| Attempt | The 4,122 calls of seed 36 | 12 copies, each with some repeats of one read, which reseeds the local search |
|---|---|---|
| None | Undecided after 48 s, with `--steps 20000` | |
| One more guess: a local search in which all accesses of an unknown call go stale together | An order, by luck. Taken out again | That guess decided 7 |
| The fix | An order in 0.3 s | All 12, each within 2 s |

The other 299 of the first 300 seeds got the same verdicts as before, in the same 9 s together.

## Test

`JointSearchTest.AnOldUnknownTakeDoesNotHideThatHoldsEnded` is undecided without the fix. It also requires that six holds that are gone
early are refused. `AgreesWithBruteForce` was run once with 50,000 histories, and agreed on all.

## What the order does not show

The checker lets each hold end by itself, at any moment after its time. So a valid order says nothing about whether two holds with the same end were seen to end together.
