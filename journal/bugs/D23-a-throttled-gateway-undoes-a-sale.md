# D23: a gateway that lost its CPU took a burst for ended

**Status: fixed.** A burst ends only by time in which the gateway kept looking for more.

## How it showed

A tester of [D14](D14-a-pipeline-in-a-cut-undoes-a-sale.md)'s fix paused the gateway for 15 ms at a time, as given-up pipelines arrived. Up to 4 of 20 sales were undone.

## Cause

The end of a burst was a timer, and held writes are judged before sockets are read.

## Fix

Only a chance to read can end a burst, and each counts for at most a quarter of the wait.

## Test

`SequencerTest.ABurstDoesNotEndWhileTheGatewayIsNotLooking` fails without the fix.
