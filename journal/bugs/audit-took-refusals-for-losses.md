# The benchmark's audit reported a refused read as a lost write

**Status: fixed.** A refused final read is sent again until its deadline. If it still fails, the run fails with that reason.

## How it showed

On a starved machine, `test_failing_disks` reported 20 wrong answers. 504 of 1,765 final reads had been refused, all within 14 s of a timeout of 60 s. No write was lost.

## Cause

The audit sends 1,000 reads at once, and the library may refuse the excess at once. The checker counts a final read without an answer as a loss.

## Fix

`read_finally` asks again, within the same 60 s for each key. A read that never succeeds is not marked as final. The rest of the history is checked, and if it is right the benchmark exits with the read's error, so the run still fails.

## Cost

None.

## Tests

`Audit.AsksAgainWhenAFinalReadIsRefused` and `Audit.GivesUpAtTheDeadlineWithTheTrueReason`. They call a function that was private before, so they were not run against the old code.

## Attempt to break it

Nothing was found, by reading: a key that is never read still fails the run, and a wrong answer elsewhere is still reported first.
