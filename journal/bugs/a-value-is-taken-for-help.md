# The command exited with code 0, and wrote nothing, if a key or a value began with `-h`

**Status: fixed.** Such a command now exits with code 2, and says to put `--` before the word.

## How it showed

Found by a review. `roamtree insert seat -hannah` printed the help and exited with code 0, which means *done*. So did `put seat --help`, `delete -hall/1` and `backup -h.backup`.
A key or a value after `--` was always taken as it is, but a spare word there was not: `put seat ann -- -h` and `put seat ann -- --version` also exited with 0.

## Cause

The parser takes any word that begins with `-h` for a request for help, and that goes before every other check.

## Fix

A command that takes a key, a value or a path gives help only if `-h` or `--help` is the one word after its name, or comes before its name.

## Cost

`roamtree put seat ann --help` no longer prints the help, but names the command that does.
`roamtree delete -h`, with nothing else, is still a request for help, as in any program. A script that passes on other people's keys must put `--` before them.

## Tests

All twelve cases of `test_a_word_that_looks_like_a_request_for_help_is_never_done` fail without the fix. `test_help_can_be_asked_for` shows what still works.

## Attempt to break it

A tester tried it on real processes. 32 odd words were tried as keys, values and conditions, with and without `--`. Only a lone `-h` or `--help` exited 0 with nothing done, as documented. `scan -hall` and `dump -h.tsv`, which take no operand, still print help.
