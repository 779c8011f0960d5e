# The node store

**The problem.** Each group's nodes must move from checkpoint to checkpoint atomically, be read in
microseconds, be copied while they change, and take at most 42 bytes of disk for a key that takes 28
in a node. Earlier measurements chose LMDB over RocksDB: 13 µs and 5.3 KiB against 24 µs and 10.5 KiB
to write a node back, and 1.1 µs against 12 µs to read one. What was left is that LMDB trusts its
file, and that its syncs share a disk with the log's.

The figures below are from one 32-core virtual machine (ext4 on a fast virtio disk) that was busy
with other work. The format is in [docs/formats/data-directory.md](../docs/formats/data-directory.md).

## A damaged file

A node's checksum does not show that it is the latest, and LMDB's own pages have no checksum at all.

| Option, by argument | Falls short because |
|---|---|
| Scan through LMDB in a forked child | Reading never looks at the free list, which is what overwrites live pages later; and the server has threads |
| A marker file, so that a crash discards the store | It is still a crash, and a kill at that moment discards a good store |
| Catch the signals | Not every bad offset faults: some write into the heap |
| **Audit the file with plain reads before LMDB sees it** | It knows LMDB 0.9's layout, and says nothing of damage that comes later |

So: the audit at every open, with a digest of the nodes; after that a fingerprint of each node in
memory (24 bytes, plus the table's slack) that every read must match; and the signals caught, for
damage under a running server. Opening 207 MiB took 76 to 104 ms from the page cache, and 157 to
176 ms without.

One flipped bit in a meta page's transaction number makes LMDB serve the checkpoint before last,
whole and with a good digest. The audit sees it because the last commit must have freed the root of
the one before. The tests flip every bit of both meta pages, flip bits in every other page, and zero,
misplace, roll back or cut off each in turn. A false alarm would cost all three replicas at once, so
4,800 random checkpoints with long readers and mass deletes were audited 752 times: there was none.

## Damage under an open file

The guard is enough for reads, but not for a checkpoint that is the first to meet a flipped bit. Of 3,000 flips at the edges of
pages, each followed by three checkpoints, 5 cost more than the replica. A second trial, aimed more at pages' headers and with a checkpoint that erases,
had 16: nine were taken for a failing disk, five crashed the process, and two hung.

| Option | Falls short because |
|---|---|
| Catch aborts too, and time commits out | By then the heap is spoiled, or a thread is lost |
| The whole audit before each commit | It reads the whole file. Even LMDB's leaves alone are much of it, since they hold the nodes of under half a page |
| **Audit the pages that this commit can reach** | It must know how far a merge reaches, which a test checks by spoiling each page in turn |

Now none of the second trial's 3,000 does (`Damage.BitsThatFlip...`), and 40,000 random checkpoints with long readers, mass
deletes and a growing map raised no false alarm. In a store of 50,000 nodes on tmpfs, the median CPU time of a checkpoint went
from 15 to 20 ms for 1,000 nodes, and from 49 to 58 ms for 4,000: one run of each, on the busy machine. That is on a
background thread. What remains is a bit that flips in the moments between an audit and the end of its commit.

Starting is about as quick as before. One thread opened twelve stores, of 1.8 GB in all, in 0.8 and 0.9 s from the page cache (0.7 s before), and in
1.5 s with the cache emptied (1.4 and 1.5 s before). That was at 940cc49, on the busy machine, whose virtual disk is quick.

## Space

50,000 nodes loaded in order, then 50 checkpoints of 1,000 random ones, each with a blob of 100 to
150 KB. Bytes of file for each 28 bytes of node:

| Mean node | Loaded | After the checkpoints |
|---|---|---|
| 3,976 bytes | 29.0 | 30.6 |
| 3,641 | 31.7 | 33.4 |
| 3,045 | 37.9 | 40.0 |
| 2,061 | 56.0 | 59.1 |

A node of more than half a page takes a whole one. **So the 42 bytes hold while nodes average about
2,900 bytes or more,** and a load must not leave them split in halves. A file never shrinks; its free
pages are reused.

## Time

A checkpoint took 20 µs a node, sync included. A read from the page cache took 4 to 5 µs a node in
batches of 32, and 65 to 70 µs alone: the hop to a thread and back is the cost, so callers batch.

The log's commits, at about 900 a second, while every group checkpoints at once each second. Two runs
of 6 s each.

| Checkpoints | Threads | p99, ms | p99.9, ms | Worst, ms |
|---|---|---|---|---|
| None | | 0.4, 0.5 | 0.6, 1.4 | 1.5, 7.7 |
| 12 of 2,000 nodes | 1 | 2.4, 2.2 | 3.6, 3.4 | 5.7, 6.1 |
| 12 of 2,000 nodes | **2** | 3.1, 2.3 | 6.6, 4.7 | 8.6, 5.1 |
| 12 of 2,000 nodes | 12 | 1.6, 1.9 | 14.5, 5.5 | 30.9, 36.0 |
| 2 of 12,000 nodes | 2 | 1.7, 7.9 | 3.4, 31.7 | 26.7, 34.8 |

A commit waits behind whatever is being synced at that moment. Two threads cost a little more than
one, and keep one group's long open from holding up the rest. LMDB cannot pace a single commit, so
**checkpoints should be small and frequent**, and a slower disk will need them smaller. For the same
reason an incoming copy is committed chunk by chunk. (That conclusion did not last: under real load, smaller checkpoints
were [worse](one-machine.md#what-was-changed), and the sync is now [made in steps](checkpoints.md#out-of-the-logs-way).)

## What tests found

- A fault inside `mdb_txn_begin` leaked its transaction. The meta pages are now touched first.
- Under the thread sanitizer the second caught SIGBUS killed the process: it runs handlers with
  signals blocked, whatever `SA_NODEFER` says. The handler now restores the mask itself.

## Commits

e0d6476 built it, a015271 its tests against damage, and 417f008 mended the two faults that they found. a81c796
added the audit before each commit. The figures for
space and time were recorded in 05b5156. The comparison with RocksDB is older than the repository, and no commit holds
its program.
