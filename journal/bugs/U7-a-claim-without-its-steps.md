# U7: `claim --with` an empty file sold without its guards

**Status: fixed.** Whatever reads a file of steps refuses one that has none.

## How it showed

A tester of purchases gave `claim --with` the empty file that a failed program had left. It exited with 0, with no limit checked and no order written.

## Cause

The check was in `atomic`, and not where the file is read.

## Fix

It is in `StepFile`, so `explain` has it too.

## Test

`test_a_file_with_no_step_sells_nothing` in `tests/test_claim.py` fails on 0.7.0. The tester's script passes.
