# E45: a job that deletes old or empty files took the room that the log holds

**Status: fixed**, but for the case under "What is left". Release 0.8.0 has it too.

**Found by** a tester of the operator's tools. `find DIR -type f -mmin +N -delete`, or `-empty -delete`, took `log/N.room` on every server, and nothing said so. When another program then filled the disks, about 350 deletes ran. Then reads stopped too, and the refusal blamed the network.

**Cause.** [F61](F61-a-cleaner-of-old-files-stopped-all-writes.md)'s renewal left these files out, and they were empty. The log looked at them only when it changed its segment, so it counted 32 MiB that it did not have, and refused no write in time.

**Fix.** Their times are renewed, and from feature level 8 they are one block long. Every 2 s the server counts them. One that has gone no longer counts, and is made again as soon as there is room.

**Rejected.** Only to make them again is not enough: such jobs are run when a disk is already full. To keep them open would hold the room through a deletion, but would deny it to a deleted log that must be put back. To pad them at any level would leave a server that goes back to 0.8.0 with no room held, since that release uses only empty ones.

**What is left.** If they are deleted by name (or as empty files, below level 8), and another program takes the room before it is held again, the log has only the rest of its segments. Writes are then refused within seconds, with the right cause, and reads last as long as that rest does.

**Cost.** A few calls of `stat` every 2 s, and the constant `kPaddedRoomFiles`.

**Tests.** `test_a_job_that_deletes_old_or_empty_files_leaves_the_room`, `test_room_that_was_deleted_is_held_again` and `HeldRoom.*`. A first test of the count, on real servers, passed without the fix too, so `HeldRoom.*` took its place.
`test_deletes_go_on_though_the_room_was_deleted_and_taken_at_once` is the expected failure for what is left.
