# T5: moving holds ended late after an outage that clocks vouched for

**Status: fixed.** A group that has no time offers no holds.

## How it showed

A tester of holds restarted two of three servers without their clock notes, between a move's seal and its adoption. The moving holds lasted longer by the whole outage.

## Cause

The new home offered the slice before its members had been anchored, and stated its last stamp as the present time.

## Fix

`Mover::knows_the_time` waits for an answer from a majority that has votes, before each offer.

## Test

`MovedHold.GainsNothingFromAnOutageThatClocksVouchFor` failed before the fix. The tester's script passes.

## A first attempt that failed

Each answer at first allowed one try at packing the slice. With a small cache its nodes had left memory again by the next answer, and 21 of 4,096 seeds of the simulator ended with a move that never finished. An answer now holds until the offer is sent.
