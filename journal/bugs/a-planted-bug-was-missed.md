# The simulator missed a planted bug in 2,000 runs

**Status: fixed.** `count-ttl-from-group-time` is now planted in a kind of run that makes the fault under which it does harm. 31 of the first 64 seeds catch it.

## How it showed

Found by the simulator's own check, `check-planted-bugs`, at f7a7556. At the start of the round, 2 seeds of 448 caught it.

## Cause

The bug dates a hold by its group's time. That lags far only while one clock is slow and another member is silent, but an ordinary run excuses every hold once any clock has been wrong.
With right clocks the lag is a packet's delay. Even that is now mostly hidden, since a hold waits until a majority has spoken after its arrival.

## Fix

Runs of the kind `slow-clock` make just that fault, and allow no hold to end early at all. The check plants this bug there, and still tries seeds from 1.

## Cost

Sixteen more runs in `scripts/test`.

## Tests

`tools/sim/check-planted-bugs`. With no bug planted, the first 400 seeds of `slow-clock` pass.

Somebody who did not write that change has checked it, and found it as strict. The promises that count, the seeds and the limit of runs are the same, and the seed must still pass in the same kind of run without the bug.
That kind excuses no hold, where an ordinary run excuses all once a clock has been wrong. With the bug planted, 32 of the first 64 seeds broke a promise, and all 64 passed without it. None of 448 ordinary runs caught it.
