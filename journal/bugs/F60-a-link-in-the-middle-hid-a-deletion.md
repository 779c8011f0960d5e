# F60: a deleted log was not put back behind a link in the middle of its path

**Status: fixed.**

**Found by** a tester of files. `DIR/log` led to `/fast/log`, and `/fast` to `/mnt/x`, which was deleted under every server. A stop exited with 0, and nothing was served afterwards.

**Cause.** The fix for F46 followed only links at the end of a path. So it looked for the disk beside `/fast`, and took the deletion for an unmounting.

**Fix.** The real path of `log` and `nodes` is noted at the start, as that of the directory is. See [F59](F59-sales-went-on-beside-a-moved-or-unmounted-log.md).

**Test.** `test_a_deleted_log_is_put_back_behind_a_link_in_the_middle_of_its_path`.
