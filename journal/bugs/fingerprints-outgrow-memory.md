# A server's start and memory grew with its data

**Decision.** From feature level 6, a store of 2 MiB or more saves its nodes' fingerprints in its own file, in blocks of one page, and in the same commit as the nodes.
Only a list of the blocks' checksums stays in memory. That list is saved too, sealed with the commit's number and digest.
A start reads the list and no node. Each read checks its block against the list and its node against the block, and the scrub checks the rest.
The price is that damage which arose while a server was down is found by a read or by the scrub, and no longer by the start.

## The problem

A node's own checksum cannot show that it is the latest under its ID. So a start read every node, checked that they added up to the checkpoint's digest, and kept a fingerprint of each, of about 48 bytes.
Those outgrew [the budget](../memory.md) at twelve times `--memory-mib`. And from about 4 GB on a cold cloud volume a start took longer than `--repair-after`, so the server's replicas were taken away.

## Options

| Option | Verdict |
|---|---|
| Refuse writes when the fingerprints have taken their share | Built. With one small server among three nothing was refused, and it reached 2,432 nodes with room for 256. It also stopped servers with memory to spare |
| A B-tree in place of the hash table | Measured: 28 to 39 bytes a node against 29 to 58, and lookups twice as slow. It only moves the limit |
| Serve at once, trust each node's own checksum, and audit in the background | Not built. A write that the disk dropped leaves an old node that is sound, and it would be served |
| Each inner node holds its children's checksums | Not built. Every write would change a whole path, and the format on the wire |
| Blocks on disk, with a cache of their own | Not built. The kernel's page cache already keeps them, since each serves 169 nodes |
| **Blocks on disk, under a list in memory** | Chosen. The list takes 48 bytes for each block, which is under 100 KB for a GB |

## Details that mattered

- **The loop still reads without a transaction.** A block names each node's page, and the list each block's. LMDB tells a value's page when it is put, so nodes are put first, then blocks, then the list. A miss costs two reads from the page cache in place of one.
- **Older programs take any unknown key for damage,** and would have moved the store into quarantine. So its record has a new version, at which they stop.
- **A small store saves nothing,** and is read whole as before. That bounds the start just as well, and spares its commits two pages.
- **An older store** is read whole once more, and gets its blocks with its next checkpoint, or from the scrub if nobody writes to it.
- **A salvage ignores the blocks.** Otherwise they would count as unreadable nodes, which excuse a missing one.

## Measured

Three servers at `--memory-mib 256`, each under a limit of 1 GiB that includes its page cache. Their files were dropped from that cache before each start. One run of each size, on two machines with quick virtual disks.

| `nodes` on each server | Keys | Peak memory | Healthy after one is killed | After all are killed | Read by the start |
|---|---|---|---|---|---|
| 940 MiB | 8 million | 182 MiB | 0.5 s | 1.3 s | 178 MiB |
| 9,358 MiB | 82 million | 214 MiB | 0.5 s | 1.8 s | 223 MiB |

What a start still reads is about the size of the log, which was 201 and 241 MiB.

## What it costs

A checkpoint writes one more page for each block in which a node has changed: half as much again at worst, if every changed node is in a block of its own.
The scrub reads 2 MiB a second and begins anew at each start, so a server with 10 GB must run for 80 minutes before all of it has been checked.

## Tests

`SavedFingerprints.*`. Every `Damage` test, and most of the salvage's and the scrub's, runs on both kinds of store. The planted bug is `trust-saved-fingerprints`. The simulator's stores are not files, so no seed covers this.
