# How to store a changed row

**Decision.** The next format of the node store should be a plain file of checksummed pages, written in sequence, with a cleaner, at one and a half times the size of its live pages. [Page files](page-files.md) are that format.
In a prototype it stored a scattered change in 6 µs at 50 million keys a server, and in 8.5 at 500 million. LMDB takes 14.5 and 37.
Differences in runs make a checkpoint cheaper still on a small server, but give most of that back in reads, and fade as the data outgrows the memory.
They can be laid over the plain file later, and should be if disks' throughput proves to be the limit: they write a sixth of the bytes at 50 million keys.
The price is space: 1.5 times the data for a large group, and 1.9 for a small one, against 1.1 and 1.3 now.

## The problem

Once [a cold read was cheap](cold-keys.md), checkpoints took a third of the servers' time under `uniform`, and an eighth under `onsale`. A changed row of 40 bytes costs each replica a page, at a scattered place in the file.

## The prototype

Commit 4113f781 has it, as `src/store/layouts_bench.cc`. It has real leaves, both checksums on every read, a check of every leaf's version, and real syncs, but no recovery. LMDB is today's `NodeFile` itself.
Each checkpoint holds 4,000 changes to random leaves, and as many random leaves are read from the page cache between two.

- **The plain file** has segments of 256 KiB. A commit fills free ones, then copies the live pages out of the emptiest until 49 MB are free again. It also writes its changes to the table of pages, and a slice of that table twice as large.
- **Differences** are the changed rows, written twice over and kept in 48 MiB of memory for the whole server. A sweep in order of ID merges them into their leaves as fast as that bound requires.

A server has twelve groups, which share only its memory. So six groups of 114 MB stood for 50 million keys, and **one group of 1.1 GB, with a twelfth of the memory, for 500 million.** No file of 13 GB was made.

## Figures

Single runs on ext4, on a crowded virtual machine; four of the larger ones ran at a time. Times are µs of CPU. Under `uniform` a replica reads 4.7 cold leaves for each row that changes, which gives the sum.

| 50 million keys | A change | A read | **Sum** | KB written | Space |
|---|---|---|---|---|---|
| LMDB | 14.5 | 3.2 | **29.6** | 4.2 | 1.31 |
| LMDB and differences | 2.8 | 4.2 | **22.8** | 1.0 | 1.13 |
| Plain, a quarter spare | 10.1 | 2.7 | **22.9** | 8.3 | 1.68 |
| **Plain, a half spare** | 6.1 | 2.5 | **17.7** | 5.9 | 1.93 |
| That, and differences | 1.8 | 3.4 | **17.5** | 1.0 | 1.94 |
| Plain, a half spare, read from a map | 6.2 | 1.8 | **14.6** | 5.9 | 1.93 |

| 500 million keys | A change | A read | **Sum** | KB written | Space |
|---|---|---|---|---|---|
| LMDB | 36.9 | 3.8 | **54.7** | 7.3 | 1.07 |
| LMDB and differences | 14.5 | 3.6 | **31.6** | 3.5 | 1.04 |
| Plain, a quarter spare | 12.7 | 2.8 | **26.0** | 10.5 | 1.29 |
| **Plain, a half spare** | 8.5 | 2.8 | **21.8** | 6.9 | 1.54 |
| That, and differences | 9.1 | 3.2 | **24.2** | 4.5 | 1.54 |
| Plain, a half spare, read from a map | 8.4 | 2.3 | **19.2** | 6.9 | 1.54 |

LMDB grows dearer with size. Its bytes show one reason: in a large store nearly every change also rewrites a block of fingerprints or one of LMDB's own leaves.

## What it would buy

Under `uniform`, checkpoints and the kernel's part of reads are 45% of the servers' time. At 50 million keys the plain file would save two fifths of that, so **about 1.2 times the rate,** and 7% for `onsale` (estimates).
That alone does not reach two and a half times what 0.8.0 bears. For nothing but scattered puts on a large store, a checkpoint would be four times as cheap, if the disk takes 7 KB for each in sequence.

## Wrong guesses

- That a page written in sequence would cost 1.1 µs. With its checksum, its share of the cleaning and the sync, it costs 6 to 8.5. A quarter of spare room is too little: the cleaner then writes more than the checkpoint does.
- That prefetching through a map, which cannot block, would hide the copy of the system call that follows. It gained nothing at either size.
- That differences would gain nothing at 500 million keys. Inside LMDB they more than halve a change's cost, probably because the sweep writes neighbouring nodes together.

## What the real thing needs

A table of pages that is paged like today's fingerprints, since 16 bytes a node are 53 MB at 500 million keys. Holes punched in free segments, and less spare room while the disk is short. A reserve that shrinks with the store.
A scrub in file order, which would also make a start quicker. Salvage by the pages' own checksums and versions. And a feature level, with a migration that copies each store as a snapshot does.
