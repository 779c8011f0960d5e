# U14: `load` stored doubtful rows with no warning

**Status: fixed.** It names the first line whose value begins with `expires=`, and the first with a character that an editor may hide.

## How it showed

A tester of saved files left out a value before `expires=`, and used U+200B, U+2028 and a byte order mark that had been encoded twice.

## Cause

All are valid rows, and `RowReader::note_doubts` did not look for them.

## Fix

They are still stored as they are, since a dump must load exactly. A dump spells hidden characters out, and so draws no warning for those. `atomic` and `claim` name them too.

## Test

`test_what_may_be_a_spreadsheets_doing_is_named_but_a_dump_loads_exactly` and `test_load_names_what_cannot_be_seen_unless_it_is_spelled_out` fail without the fix.
