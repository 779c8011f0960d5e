# F11: two seconds of read errors stopped every group until a rescue

**Status: fixed.** A node store is damaged only if the flaw shows three times, while most of 16 blocks from all over the file can be read past the page cache.
If those fail too, and so do most of the other stores, the disk is at fault, and nothing is changed. The scrub waits, and the replica is not sound meanwhile. Any other read exits with 5, as for the log.

**Found by** a tester of storage, who failed reads on all three servers during a scrub. Each set its sound stores aside.

**Cause.** `lmdb_audit.cc` reports a failed read as a flaw, and a read through LMDB's map cannot tell the two apart at all.

**Why not exit at every failed read.** One bad sector would then end the server at each start, where today it costs one replica, which is rebuilt.

**An attempt that failed.** At first only the one file was sampled. A tester of the fix showed that one bad patch covers a small store, which was then never rebuilt, and ended its server at every start (`test_the_only_store_that_cannot_be_read_is_rebuilt`).

**Reads that fail at random.** That tester also failed one read in five. Only a whole step was repeated, and it failed each time at another place, while most samples passed.
Now each read of an audit is tried three times by itself, which hides a low rate. And the samples are read 64 times in all: a block that fails only at times blames the disk, which shows a high rate (`test_reads_that_fail_at_random_cost_no_replica`).

**What is left.** A copy for another server, and LMDB's own part of a commit, cannot be repeated. They check the disk once, so a fault that ends between their failure and that check still costs that one replica.

**Tests.** `test_reads_that_fail_for_a_while_cost_no_replica`, and the end of `test_verify_has_every_replica_read_its_disk` for a bad sector.
