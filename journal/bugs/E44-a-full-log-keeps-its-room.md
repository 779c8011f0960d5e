# E44: a server stayed short of room after the rows were deleted

**Status: fixed.** The invariant: what the log holds only for speed never keeps a server short of room.

**Found by** `test_a_server_that_filled_up_recovers_once_the_rows_are_deleted`, in one of four whole runs of the tests of processes, and then by CI. The server took its snapshots, and then had 10 MiB free of a reserve of 12 for the remaining 90 s. The other two served throughout. With twelve copies of the test at once, 5 of 24 had not freed their room after 45 s. In each, the log held 81 to 128 MiB of the disk's 128.

**Causes.** The blocks' headers, read from 24 such disks, showed three. That code is the same in 0.8.0.

1. Released segments were deleted only while a *store* found no room. A server that was merely short kept up to 32 of them for ever, and then the largest.
2. A release frees a file only once a later batch has stated it, and an idle log wrote none.
3. While the spare was late, as it is on a busy machine, the current file grew without a bound: to 51 MiB here. Room is freed a file at a time, and such a file was reused at that size.

**Fix.** Room is *tight* when one more segment would reach the reserve (`replica/disk_room.h`). The log is then kept short, deletes all free files but the one nearest to 16 MiB, and sends an empty batch if its release would free another. A file grows only for a batch that begins within its first 16 MiB.

**A regression, mended.** A tester of disks used up the inodes. The log then insisted on a new file, and all writes stopped with 666 MiB free. So the current file grows on once the disk has refused a new one (`Segments.TheCurrentFileGrowsOnIfTheDiskRefusesANewOne`).

**A second.** Another tester saw a bulk load pause for 2 s with `log` on a disk of 200 MiB. Under the tight bound busy groups always pin the log, and they were checkpointed ahead of the quiet one with the oldest pin. The oldest pin now goes first (`HostTest.ABusyGroupDoesNotKeepAQuietOneFromFreeingTheLog`). The tester's script then passed three times, but it also passed its one rerun without the change, on a quieter machine. So only the unit test shows this cause.

**Designs that were dropped.**

- Cutting an oversized file when it is reused: under heavy load the spare would be late again each time.
- No file over 16 MiB at all: on a full disk a batch would then need room for all of itself, and not only for the part that does not fit. That could jam a log which now goes on.
- Keeping no free file beside the spare: the log would last less long on a disk that another program fills.

**Cost.** The frequent checkpoints of a short disk begin 16 MiB earlier. While the spare is late, a batch in each 16 MiB also waits for a new file's directory entry. No format changes.

**Tests.** `Log.AnIdleOneGivesBackTheFilesThatWereReleased`, `Log.AnOversizedFileIsTheFirstToBeGivenBack`, `Segments.NoFileGrowsOnAndOnWhileTheSpareIsLate` and `HostTest.AnIdleLogGivesItsRoomBackBeforeTheServerIsShortOfIt`. Each failed with its part of the fix taken out. The test that found it is unchanged, and passed 36 of 36 with twelve copies at once, with at least 25 MiB free afterwards; its twin, which was expected to fail, is gone.
