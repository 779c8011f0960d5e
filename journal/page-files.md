# Page files

**Decision.** From feature level 10 a node store is a plain file of checksummed pages, written in sequence, with a cleaner. LMDB files are converted in the background.
A scattered change costs 4.9 µs in a store of 110 MB and 7.3 in one of 1.1 GB. LMDB takes 14 and 37.
A map has a bit for each item in each segment, so the file is checked in its own order at the disk's speed, and salvaged even without its table.
The price is room and bytes: after scattered writes a file takes 1.5 to 1.8 times its nodes if the disk has that to spare, and a change writes 6.6 to 8.5 KB, against 4.2 to 7.3.
LMDB's writing code stays for as long as a release below level 10 may run beside this one.

## The problem

Once [a cold read was cheap](cold-keys.md), checkpoints were the largest cost of `uniform`. LMDB writes each changed leaf to a scattered page, and the kernel pays for each as for a whole write.
Its file can only be checked by node ID, so a restart read it at a fifteenth to a sixtieth of the disk's speed. [A prototype](store-layouts.md) chose a plain file over differences in runs.

The real thing had to keep all that the tests ask of LMDB's file. It opens without reading its nodes, and its table need not fit in memory. A lost page costs only the nodes in it.
An old node never passes for the last. Deleted data gives its room back, even on a disk that has none.

## The design

[The format](../docs/formats/data-directory.md#a-page-file) has the bytes, and [page_file.h](../src/store/pages/page_file.h) leads through the code. These were the choices, each made by argument.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is live in a segment? | A bit for each item, and a sum of the live ones' checksums, in the map: about 26 bytes a segment | *Looking each item up in the table* makes a scrub's reads random again once the table outgrows memory, and a salvage that has lost a block of the table would bring freed leaves back. *A summary in each segment* needs one for each small commit |
| Where is a node? | Blocks of 170 entries, copied on write, as items of the same file | *The whole table in memory* is 0.6% of the data, which [has outgrown memory before](bugs/fingerprints-outgrow-memory.md). *A journal of changes*, as in the prototype, writes less, but a start must then hold it all |
| How are nodes packed? | As in LMDB: over half a page takes whole pages | *End to end* saves a quarter on half-empty leaves, but most reads would take two pages of the disk and of the page cache, and a bad sector two nodes |
| How does a commit end? | Sync, one sector of one of two meta pages, sync. A meta page that is not sound is damage | *One sync, and the newest commit whose checksums hold* cannot tell a torn commit from a damaged one, and would serve the one before |
| How does a copy stay whole? | Its segments are pinned. A commit that needs their room abandons it | *Saving replaced nodes aside*, as for LMDB, reads and writes each once more |
| How does room go back? | Holes, over free segments and then over dead pages | *Cleaning* needs room first, and a full disk has none |
| How much may be dead? | Half of what is live, falling to an eighth as the disk fills | A fixed half would make a disk seem full at two thirds |
| What is the file called? | `G.lmdb` still. Its first bytes tell the format | With *a new name*, a conversion is no longer one rename, and a directory that was restored over another has two stores for a group |

**The conversion** copies 4 MiB of nodes at a step, and repeats each checkpoint in the new file as far as that has got. It compares the digests, reads the new file back past the page cache, and renames it.
It begins only when the *identity* on the disk has level 10, since only that keeps older programs off the disk. A group can reach the level sooner, on a server whose disk is full.
Large stores go one at a time, and only with twice their bytes free beyond the reserve. Otherwise they stay as they are.

## Figures

All are of one crowded virtual machine, with ext4 on a disk that moves 1,800 MB/s.

`store_bench` commits 4,000 random leaves at a time, with real syncs. These are single runs.

| | 110 MB: LMDB | Page file | 1.1 GB: LMDB | Page file |
|---|---|---|---|---|
| µs of CPU for a change | 14.0 | **4.9** | 36.6 | **7.3** |
| µs of time for a change | 27 | 11 | 64 | 16 |
| KB written for a change | 4.2 | 6.6 | 7.3 | 8.5 |
| The file, over its nodes | 1.31 | 1.78 | 1.06 | 1.55 |
| Seconds for a scrub | 0.21 | 0.13 | 8.5 | **1.1** |

The last page file has 1.8 GB, so its scrub ran at the disk's speed.

In the product: three servers with one core and 50 million keys each, freshly loaded, 30 clients on five cores, TLS and a round trip of 2 ms.
`uniform` rose by a fifth in steps of 6 s. A step is *borne* if no call fails and the median is within 50 ms. The two programs took turns, three times. LMDB's was ac558ced.

| | LMDB | Page files |
|---|---|---|
| `uniform`, borne | Under 150,000; 150,000; 120,000 | **216,000** each time |
| The most that it served | 167,000; 199,000; 201,000 | 244,000; 263,000; 242,000 |
| µs of the checkpoints' threads for a call, at 180,000 | 4.0; 5.0; 5.3 | 1.1; 2.1; 1.4 |
| The same under `onsale` at 450,000, two runs | 0.51; 0.48 | 0.28; 0.29 |
| MB written a second by all three, when 180,000 are offered | 170; 241; 248 | 235; 370; 357 |
| GiB on the disk at the end | 5.5 | 6.9 to 7.0 |

The first pair began at 150,000. The page files' program also had the change to evictions that is listed below. [Six servers with relays](ladder-with-page-files.md) were measured later, as was [a cold page cache](ladder-with-page-files.md#a-cold-page-cache).

## What failed, and wrong guesses

| | |
|---|---|
| That a restart would be quick once the scrub read in order | It still took one step of 256 KiB for each turn of the loop. Three servers with 2.3 GB each took 18 to 27 s, and 8.4 with steps of 8 MiB. Their one disk needs 3.8 |
| That the log's checks of its files' names were a large part of a sync | They are 0.7% of a server, and all its writing is 4%. Nothing was changed |
| Freeing an evicted node just before the next is read, so that the allocator's cache serves it (346665aa) | Allocating and freeing nodes is 3% of a server. The change showed no gain beyond the noise, nor did a cache of 1,000 blocks |

One test has another size for page files. A stalled copy may leave a store at four times its nodes, and a store of 100 pages reached 4.5, since room is taken 64 pages at a time. It has 400 there.
A crash test fails if the sync before the meta page is left out, and unit tests fail without a copy's pins or a conversion's reading back.
Two tests are of the audit before LMDB's commits. In their place, a commit of a page file must neither spread nor hide a flipped bit.

## What is left

- **Cold reads** are now a quarter of a server's time under `uniform`: 14% in the kernel, half of it the copy, and the rest in the table, the checks and the cache.
- **Bytes.** Differences in runs would write a sixth as much at 50 million keys a server. They are the next step if a disk's throughput is the limit.
- **The table's share** of a commit grows with the store: a fiftieth of the bytes at 110 MB, a fifth at 1.1 GB, and by calculation two fifths at 5 GB. Keeping a block's few changes in the map until it has several would bound that.
- **Copies go by node ID,** since a receiver expects that order, with a block's 170 reads asked for at once. A pinned version has all that is needed to send them in the file's order. The receiver would then have to tell a repeated chunk by its number.
- **LMDB's buffers** still have their part of the memory budget, which a server with only page files could give to its cache.
- Once the oldest level is 10, a server can convert as it starts. LMDB's commits, their audit, `gentle_sync` and the copies that save nodes aside can then go.
