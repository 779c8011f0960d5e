# F22: servers exited, and lost the log that they were putting back

**Status: fixed.** A write counts only if the files that it depends on still have their names and their lengths (`store/kept_files.h`).
One that has lost its name stays open until a copy has it, however long that takes. [F23](F23-writes-went-into-an-emptied-log.md) and [F24](F24-the-scrub-closed-deleted-stores.md) broke the same rule.

**Found by** a tester of the record of requests, with `rm -rf log` on every server under load.

**Cause.** Every failure of [F16's](F16-writes-into-a-deleted-log.md) copy was fatal, and `rm` removed the folder in the middle of it. A full disk did the same.

**Fix.** The copy is made under another name, and tried again every 50 ms, while the log counts as hung. A clean stop tries once more.

**Cost.** A `stat` by name for each segment in every batch, where there was an `fstat`.

**Tests.** `test_no_write_is_lost_with_a_log_that_is[removed]`, `test_a_deleted_log_waits_for_the_room_to_be_put_back`.

## Attempt to break it

A tester of full disks found two more files that were not covered.

| What showed | Now | Test |
|---|---|---|
| With both copies of the identity deleted, later sales were confirmed, and a restart found no cluster | It is written again from memory before a batch counts, at one more `stat` a batch | `Directory.ADeletedIdentityIsPutBackBeforeAWriteCounts` |
| A server exited with code 2 if the draft of a snapshot was deleted | The copy is abandoned, and begun again | `Directory.ACopyWhoseDraftIsDeletedIsOnlyAbandoned` |

The file `lock`, and those in `quarantine` and `orphans`, are not put back.
