# D13: a gateway served its file's cluster, and not its flag's

**Status: fixed.** A flag before the command's name counts as the command's own.

## How it showed

A tester of the operator's tools ran `roamtree --cluster DRILL gateway --settings FILE`. A drill's `DEL` erased a real sale.

## Cause

The two places of a flag were two options. The file filled the command's, which was empty, and that one was stored last.

## Fix

`pass_flags_on` in `cli/command_line.cc` hands each such value to the command before its settings are read.

## Test

`test_a_flag_before_the_command_overrides_the_settings` in `tests/test_command_line.py` fails on 0.7.0. The tester's script passes.
