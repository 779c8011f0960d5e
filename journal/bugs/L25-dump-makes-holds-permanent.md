# L25: `dump` followed by `load` made every hold permanent

**Status: fixed.** `dump` prints a hold's expiry time, and `load` keeps it.

## How it showed

Seats that were held for minutes stayed held for good after they were dumped and loaded. Nothing said so.

## Cause

The text form had no place for an expiry time.

## Fix

A row that expires has a third field, `expires=` and milliseconds since 1970. `load` stores that time as `restore` does. `scan` prints two fields, as before.
`load` refuses input whose last line has no newline, since that line may have lost its expiry time or the end of its value.

## Cost

The format of `dump` has changed for rows that expire. An older `load` refuses such a line, and stores nothing. A script that wants two fields should use `scan`. A file that is written by hand must end in a newline.

## Tests

`test_a_hold_that_is_dumped_and_loaded_is_still_a_hold`, from a file and from standard input. Without the fix the time to live is "never".

## Replaced tests

`test_holds_end_while_the_cluster_is_down` compared the output of `dump` with a hold's key and value. It now compares that of `scan`, which is the same read, with the same text.

`RowText.TakesWhatPeopleWriteByHand` had a last line with no newline, which cannot be told from one that was cut. It now has one.

## Attempt to break it

A dump that was cut short inside its last expiry time, as in `expires=17`, loaded with exit 0 as a hold that ended in 1970. One that was cut earlier in that line loaded the hold as a permanent row, or with half of its value.
Hence the rule on the last line. `RowText.ALineThatIsCutShortAnywhereIsRefused` failed without it.
The largest time is stored as one in the year 10889, and a later line for a key replaces an earlier one's time.

The replaced test is as strict: it checks the same rows by the same read, and the next line checks the hold's time.

A tester cut a file at every byte, and loaded it from a path and from a pipe, 86 cases in all. Each was refused unless the cut fell at the end of a line.
