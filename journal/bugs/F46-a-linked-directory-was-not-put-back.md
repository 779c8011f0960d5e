# F46: a deleted directory was not put back if `--dir` was a link to it

**Status: fixed.**

**Found by** a tester of files, who deleted the link's target on every running server. A stop exited with 0, and every row was gone.

**Cause.** The fix for F40 tried for ever to make a directory where the dangling link was. It also looked for the disk beside the link, and not beside its target.

**Fix.** `DataFolder` notes at the start where its path leads, and examines and makes that place. All else still goes by the path as it was given, so that a link which is pointed elsewhere counts as a rename.

**Test.** `test_a_deleted_data_directory_is_put_back[linked]`.

## A linked `log` or `nodes`

**Found by** a tester of rescues, with the same steps and result. Release 0.8.0 has it too.

**Fix.** If the target was deleted, and its disk is still there, it is made again (`DataFolder::ensure_if_apart`, since F60). It may have been moved, so the server then needs a restart, as in [F45](F45-a-moved-directory-was-made-again.md).

**Test.** `test_the_deleted_target_of_a_linked_folder_is_put_back`.
