# Callers' request IDs in generations

**Decision.** From feature level 5, the request ID table is up to 128 trees of 12 MiB. Only the newest takes records, in place.
Each knows its latest date, so a new ID is sought in one or two, and an old tree is dropped unread.
A hot range that its records cut short goes on moving, slice after slice; one that is only being tidied stays until they expire.
A hot range now spreads as quickly with IDs as without. A minute into 700,000 a second, a write's p99 was 24 to 77 ms, and not 57 to 785 and rising.
**The aim of 70% of `onsale`'s capacity was missed:** 700,000 is not within 10 ms.

## The problem

Records are sorted by the key that was written, so that they can move with it, and are kept for ten minutes. Soon each hot key has leaves of its own, and every write dirties a different one.
A checkpoint then writes 4 KB for a record of 75 bytes. The purge read every one of those leaves again.

A move was cut short at 64 pages of records, but the plan took the whole range to have gone. And a key with more records than that could not move at all.

## The options

Only the last was built.

| Option | |
|---|---|
| A log in order of time, with a filter in memory | Ten minutes at 240,000 writes a second is 45 MB of filters on each of 12 servers, and a move must read the whole log |
| Fixed buckets of dates at the front of the row's key | A bucket must be about 2 s wide to stay in memory at the peak. Every move would then visit 300, however quiet the group |
| Leave the records behind, and send old IDs to the former owner | Moves would cost nothing. But a retry would depend on two groups, and every rescue and salvage would have to allow for that |
| **Close a tree when it is large** | A quiet group has one tree, as before. Rows and slices keep their format |

A group that began below level 5 does not know its tree's latest date. That tree is always searched, and purged row by row, until it is empty. A tree with an ID from the future stays open, since otherwise one fast
clock would make every write search dozens. So such a client costs what the single tree did.

A salvage cannot tell one generation's stray leaves from another's. If two have lost inner nodes, it gives those leaves up, and bars their dates as for any lost record.

## Measured

Twelve servers, 19 clients and 20 million keys on a quiet 32-core machine; `onsale --holds --request-ids` at 700,000 a second for 55 s. One run each of one build, which differ only in whether trees are closed.

| | Written to the disk at the end | Checkpoints' cores | A write's p99 | Slowest call at the opening |
|---|---|---|---|---|
| One tree | 275 MB/s | 0.88 | 475 ms | 1.2 s |
| **Generations** | 159 | 0.53 | 69 | 0.22 |

About 110 MB/s of each is the log. In the first 30 s the single tree was the *better* one (10 to 33 ms against 11 to 207), while it still fitted in memory. Why was not traced; moves are the suspect.
A first comparison, of 25 s, showed no difference at all.

2,000 keys were written 600,000 times, and then made hot. The busiest of six servers' share of the writes, every 4 s:

| | |
|---|---|
| No IDs | 66, 48, 43, 45, 45% |
| IDs, before | About 95% after 12 s |
| **IDs** | 67, 52, 51, 48, 39% |
| **IDs, 32 keys,** which did not move before | 44, 31, 31, 31, 31% |

## One search for a batch's records

A write descended the open generation twice, searched its leaf three times, and allocated eight strings. Now the places of sixteen records are [sought together](../src/group/lookahead.h), once. No result and no stored byte changes.
**It gained less than was hoped.** Three servers with one core each were offered 600,000 a second of `onsale --holds --request-ids`, in two alternating pairs on a crowded machine.
Searching, applying and the cache took 47 and 45% of their cores before, and 43 and 39% after. They served 577,000 and 548,000 before, and 560,000 and 601,000 after.
At 350,000 a second, where a batch has only a few writes, the gain was about 1%. The misses of a descent are still there, and overlap only in long batches.

## Checksums, splits, and a table in memory

With operations in sections, three servers were offered 750,000 a second for 8 s. These are single runs, which differ by 5% or more.

| | Served | µs a call | The cache and its checksums, % of the cores |
|---|---|---|---|
| Plain `onsale` | All | 3.8, with time to spare | 3.8 |
| With holds | All | 3.8 | 3.6 |
| With holds and IDs | 686,000 | 4.2 | 8.1 |
| **And 8 leaves wait for their checksums, not 256** | 668,000 | 4.3 | 6.0 |
| And the newest records in a hash table (commit 4a543435) | 675,000 | 4.3 | 4.0 |

A leaf that had waited behind 256 others had left the processor's cache. The shorter wait saves 2% in its own line, which is too little to show in the total, and changes nothing for plain writes.
Drafts now copy short keys and values inline, and long suffixes are compared by their first words. In `group_bench` a write with an ID then took 1.53 µs against 1.61, which is within the noise.

**The hash table was expected to halve an ID's cost, and gained nothing.** It took 1 MiB of records, sorted them, and put them into the open generation together. But that rebuilt nearly every leaf for a few records each,
and IDs that were in flight at that moment still had to be sought in the tree, one at a time. It was never saved or moved, so a real one would cost more. To gain, sorted runs would have to be merged only once, and a move would then visit more trees.

## What remains

Every such write is logged, and one that may meet a hold first waits for a majority's clocks, so its median is twice a plain write's. Applying is 22% of the servers' time, and about half of that is the table, mostly cache misses in a
leaf that is searched, moved and summed for one record. Changing it in place gained little for that reason: applying was 31.1% before and 30.6% after, on a crowded machine.

No real run lasted the ten minutes that the disk needs to level off. A unit test and the simulator see generations dropped. A key with over 4 MiB of records still cannot move until they expire.
