# R16: a follower stopped merging, and filled its disk

A merge is always tried, and is given up, aloud, only when the disk really runs short.

- **Found by** a tester of backups.
- **How it showed.** On a disk of the advised size it never merged, and could not start again.
- **Cause.** It asked for twice the size of all the files to be merged, which only grew.
- **Fix.** The merge watches the free room as it writes. Old files also go at a start, and sooner on a full disk.
- **Test.** `test_a_merge_needs_room_only_for_the_merged_file`.
