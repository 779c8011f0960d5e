# E41: with `nodes` on another file system, one damaged store stops its server

**Status: fixed.** A file that cannot be renamed into its new folder stays on its file system, and a link leads to it.

**Found by** a tester of linked folders. The server exits with code 5 at every start: "Cannot replace DIR/quarantine/1-1.lmdb: Invalid cross-device link". 0.7.0 does the same.

**Cause.** A damaged store is set aside by a rename into `quarantine`, which lies beside `nodes` and not within it. The log's segments are set aside in the same way.

**Fix.** Every such move goes through `store/move_file.h`: a store into the quarantine, a copy from there to `orphans`, and an unreadable segment. Across file systems, it makes a link under the new name, and then renames the file within its own folder. The quarantine deletes the file with its link.

**Why not a copy.** Stores are put on another disk because the first is small, so a copy may never fit. It would also have to read a file that may have bad sectors, and its room would not be where the server looks for room to refill the replica.

**Cost.** In such a layout, `orphans` holds links. The operator must follow them to copy or delete an orphan, and `backup-orphans` refuses one that leads nowhere. An earlier release reads through the links, and leaves an empty file behind when it deletes a copy. A crash while a slot of the quarantine is reused may leave the replaced file behind.

**Tests.** `test_a_damaged_store_on_another_file_system_is_rebuilt`, which now also requires that the server heals and frees the room; `Linked/FolderElsewhere.*`; and `test_an_orphan_that_was_copied_without_its_store_is_refused`. No test sets a segment aside across file systems.
