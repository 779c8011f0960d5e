# Y7: a flag that `up` had refused stopped every later start

**Status: fixed.** An `up` whose server does not start puts the former flags back.

## How it showed

A tester of the operator's tools gave `--http-port` a port that was taken. A plain `up` then failed too.

## Cause

The roster is saved as each server starts, so that `down` can find it.

## Fix

`LocalCluster::fail_to_start`. The ports and the number of servers stay, since those servers may have joined.

## Test

`test_up_forgets_a_flag_that_it_refused` fails without the fix.
