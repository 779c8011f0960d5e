# R21: a flag was taken for a bound, and a restore rolled back every event

**Status: fixed.** A flag's value is never another of the command's flags, unless it is joined to it by `=`.

## How it showed

A tester of the operator's tools ran `restore FILE --from $FROM --to $TO --replace` with both variables unset. The range began at the key `--to`, and had no end. The same slip swallowed `--dry-run`.

## Cause

A shell passes no word for such a variable, so refusing empty bounds does not help. The parser took whatever came next.

## Fix

`require_no_flag` in `cli/command_line.cc`, for every flag of every command. Other values that begin with a hyphen still pass, so that scripts with users' text keep working.

## Test

`test_an_unquoted_empty_variable_makes_no_bound_of_the_next_flag` and `test_nor_a_prefix` in `tests/test_command_line.py` fail on 0.7.0. The tester's script passes.
