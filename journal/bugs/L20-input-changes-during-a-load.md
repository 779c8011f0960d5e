# L20: `load` exited 0 with a cut value, if its file changed meanwhile

**Status: fixed.** The second reading stores only batches that equal those of the first.

## How it showed

The file was cut short between the check and the storing. `load` stored 5 of a value's 2,000 bytes, left out 9,999 rows, and exited 0. `restore` exited 2, which says that nothing changed, after it had stored rows.

## Cause

Both read the file twice, and nothing compared the two readings.

## Fix

The check keeps a hash of each batch of 1 MiB. A batch is sent only if it can be read again and has that hash. Otherwise the command waits for the batches that are out, says how many rows were stored, and exits 4, or 2 if none was.
Rows that are appended after the check are not stored.

## Cost

Eight bytes of memory for each MiB of input, and hashing each row twice.

## Tests

`test_a_file_that_changes_after_its_check_is_not_believed`, for a load that is cut, a load that is overwritten, and a restore. Without the fix the loads exit 0 and the restore 2. The original reproduction now passes.

## Attempt to break it

A file that was cut short ahead of the first reading looked the same in both, so `load` still stored a cut value and exited 0. Now a file whose size or time changes during the check is refused, with nothing stored.
`test_a_file_that_is_cut_short_ahead_of_its_check_is_not_believed` failed before.

Input that was cut short before `load` began cannot be told from a last line without a newline, which is allowed. `backup` and `restore` have a checksum for that.

That check was reviewed by reading only. A change after it is caught by the hashes, and input that is copied first is not subject to it. Nothing was found.
