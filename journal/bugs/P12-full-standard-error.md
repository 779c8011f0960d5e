# P12: the command aborted if its standard error was full or closed

**Status: fixed.** A failure to write there is ignored, and the exit code stands.

## How it showed

With standard error on a full disk, `get` of an absent key and a whole `backup` both died of SIGABRT.

## Cause

`fmt::print` throws, and the handler that reported it threw again.

## Fix

All such text goes through `print_aside`, which uses `fwrite`. A sibling: if a standard stream was closed, the next file to be opened got its number, and so its text. The command now reserves those numbers first.

## Cost

None.

## Tests

`test_the_exit_code_does_not_depend_on_standard_error`, full and closed. Without the fix both abort. The original reproduction now passes.

## Attempt to break it

Eleven commands, some of which fail, had the same exit code with standard error full as without. If it is a pipe that nobody reads, a command that writes there dies of SIGPIPE, as is usual.
The benchmark and the checker still aborted. They no longer do, and `test_nor_does_that_of_the_other_programs` failed for both before.
