# F11: two seconds of read errors stopped every group until a rescue

**Status: fixed.** A node store is damaged only if the flaw shows three times, while most of 16 blocks from all over the file can be read past the page cache.
If those fail too, the disk is at fault, and nothing is changed. The scrub waits, and the replica is not sound meanwhile. Any other read exits with 5, as for the log.

**Found by** a tester of storage, who failed reads on all three servers during a scrub. Each set its sound stores aside.

**Cause.** `lmdb_audit.cc` reports a failed read as a flaw, and a read through LMDB's map cannot tell the two apart at all.

**Why not exit at every failed read.** One bad sector would then end the server at each start, where today it costs one replica, which is rebuilt.

**What is left.** A copy for another server, and LMDB's own part of a commit, cannot be repeated. They check the disk once, so a fault that ends between their failure and that check still costs that one replica.

**Tests.** `test_reads_that_fail_for_a_while_cost_no_replica`, and the end of `test_verify_has_every_replica_read_its_disk` for a bad sector.
