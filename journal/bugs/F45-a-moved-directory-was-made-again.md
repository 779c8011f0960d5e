# F45: sales were confirmed in a directory that had been moved away

**Status: fixed.** A server that has lost its data directory, or two of its parts, confirms no write until it is restarted.

**Found by** a tester of files: `mv DIR` to another file system on every running server, a sale, a clean stop, and a start from the new place. The seat was sold again. Release 0.8.0 never confirmed the first sale.

**Cause.** Such a move is a copy and a deletion. The fix for F40 saw the deletion, made the directory again, and carried on there.

**Fix.** The server cannot tell the two apart, so it does what is safe for both. It puts its files back, which may be the last copy, and its log then waits and says why (`KeptFiles::mend`).

**Cost.** After `rm -rf DIR`, the server needs a restart before it takes writes, and its stop takes some seconds. `test_a_deleted_data_directory_is_put_back[busy]` required a write to be confirmed before the restart. It now requires that none is, and that one is afterwards.

## A move of the contents

After `mv DIR/*`, the first fix put the files back and carried on, as 0.8.0 does.

**Fix.** The parts are the identity, the lock, the log and the stores. One alone is nothing to start on, and a job that tidies logs must not stop a cluster. So the log waits at the loss of a second part (`store/data_folder.h`).
To wait for the lock and the log, as first planned, would be too late: `mv` to another disk copies the log while it still has its name. It has taken the identity and the lock by then.

**Cost.** After `rm -rf DIR/*`, or two parts that are deleted at any times in one process's life, the server needs a restart. Once one part has gone, each write to the log makes a few more system calls.

**What no server can see.** A write that is confirmed while the files are only being copied, or before a second part has gone, is not in the copy. Until then the server sees what it sees during `cp -a`, or when its log is rotated, and must carry on. Such a copy is an old disk.

A tester of rescues noted that `status` calls an idle server healthy until its next write finds the loss, and then blames its disk. Only the log names the remedy. That was not changed.

**Tests.** `test_no_sale_is_lost_with_a_directory_that_is_moved_to_another_disk` and `test_no_sale_is_lost_with_files_that_are_moved_one_after_another`.
