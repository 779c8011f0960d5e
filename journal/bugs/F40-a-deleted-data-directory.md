# F40: a clean stop destroyed a data directory that had been deleted

**Status: fixed.** The server makes the directory again, locks it, and puts its open files back (`store/data_folder.h`).

**Found by** reading, and by a tester of rescues: after `rm -rf DIR` on every running server, writes hung, a stop exited with 0, and every row was gone.

**Cause.** [Putting a file back](F22-a-log-was-lost-while-it-was-put-back.md) made only its own folder again, and not that folder's parents.

**Why not always.** A directory that was renamed may be started under its new name, and one on an unmounted disk would hide what was written in its place. Confirmed writes would be lost, so the server waits. It also waits while another server has locked the new directory.

**What it missed.** A move to another disk looks like a deletion ([F45](F45-a-moved-directory-was-made-again.md)), and the directory may be a link ([F46](F46-a-linked-directory-was-not-put-back.md)).

**What is left.** A kill before the copies are made loses the files. So does a stop while there is no room for them. `quarantine` and `orphans` are not held open.

**Tests.** `test_a_deleted_data_directory_is_put_back`, `LostDirectory.*`.
