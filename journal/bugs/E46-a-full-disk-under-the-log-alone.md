# E46: a full disk under the log alone was never seen

**Status: fixed.** Release 0.8.0 has it too.

**Found by** a tester of the operator's tools, who made `log` a mount point on each server and had another program fill it. No write was refused in time, so the groups lost their leaders, reads stopped, and the refusal blamed the network.

**Cause.** Only the file system of `nodes` was measured, and its free bytes were added to the log's room.

**Fix.** `DiskRoom` measures both. Whatever concerns the log (whether the server is full, and whether entries can be rewritten) goes by the log's file system. Either can make room tight or short. If the two are the same, nothing changes.

**Rejected.** To report the fuller of the two would refuse copies that fit in `nodes`. To count only free bytes toward the reserve of the log's disk would refuse all growth for good on a small one, which the log's own files fill.

**Cost.** One more `statvfs` every 50 ms.

**Test.** `test_a_full_disk_under_the_log_alone_stops_writes_but_not_reads`.
