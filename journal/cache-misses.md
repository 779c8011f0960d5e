# Waiting for memory, in groups and the pager

**Decision.** A hot leaf's checksum is taken once for a checkpoint, and not for each write. Prefetches are written so that the compiler cannot drop them.
A batch reads its cold leaves last, and a leaf that one read needs is not kept. A scan's second leaf is prefetched, and a key's branch is found without reading its end.
Nothing that replicas store or send changes, and every node is checked as before.
**Together these take about 2% off a call, where a tenth was needed.** Only the first two gains are larger than the noise.

## The problem

[The ladder](ladder-with-page-files.md) bears about twice the rate of 0.8.0, where 2.5 times is wanted. These are single profiles of `onsale` with 50 million keys, TLS, a round trip of 2 ms and one core for each server, in percent of the busy time.

| | Three servers at 800,000, which are full | Six at 1,000,000, 73% busy |
|---|---|---|
| µs a call | 3.7 | 4.4 |
| Homes' batches | 26 | 21 |
| Applying, on all three replicas | 21 | 22 |
| Within those two: descents; the pager's misses; sessions | 12; 5.0; 3.0 | 10; 2.8; 4.7 |
| The kernel's part of cold reads | 5.9 | 3.5 |
| Sending; encrypting | 6.8; 5.4 | 8.6; 7.9 |
| The allocator; the log; checkpoints | 4.8; 3.3; 3.8 | 4.1; 4.3; 2.9 |

The six servers took 4.1 cores at 700,000 and 4.4 at 1,000,000. Turns and packets fill whatever time there is, so µs a call says little below saturation.
A write costs a replica 1.6 µs there, and 0.5 in `group_bench`, whose data stays in the processor's cache. So most of the cost is waiting for memory, in many places of 1 to 2% each.

One place was a fault. Three quarters of `Session::advance` was one load, of a record that had supposedly been prefetched. The program had no such instruction: GCC had dropped two of the three prefetches for sessions, as it [once did in the client](flat-client.md).
[The common functions](../src/base/prefetch.h) now contain an empty `asm volatile`. The gateway's table of keys had the same pattern.

## What each change gains

Nanoseconds a call in the functions that a change touches, from profiles of three servers with 30 million keys. They shared two cores of an overloaded machine, and one program's figures differ by a tenth between runs.
`onsale` ran at 300,000, twice before and four times after. `uniform` ran at 120,000, once for each figure.

| Change | Where | Before | After |
|---|---|---|---|
| A leaf that is changed again stays out of the digest until the checkpoint | Checksums, under `onsale` | 78, 82 | 36 to 44 |
| | The same under `uniform` | 193 | 190 |
| Prefetches that survive | Sessions, under `onsale` | 164, 175 | 131 to 151 |
| A scan's second leaf is prefetched | Scans | 150, 164 | 114 to 136 |
| Cold leaves are read last, after their entries in the node table have been prefetched | All of a cold read, over the kernel's part of it, under `uniform` | 2.05, 2.09 | 1.92 |
| | The node table, under `onsale` | 75, 77 | **93 to 100** |
| | All of a cold read, under `onsale` | 421, 427 | 413 to 446 |
| A read borrows its cold leaf | Evicting; the allocator, under `uniform` | 286; 833 | 262; 709 |
| The index of branches knows their ends | Finding branches, at homes and replicas | 162, 172 | 157 to 174 |
| All | The servers, under `onsale` | 6,333, 6,247 | 6,045 to 6,261 |

At 400,000 the two cores were full. The one run before failed no call, and three runs after failed 1,739 to 49,897, with their cores only 88 to 92% busy. Other work probably took the machine, but that was not shown.
One run at 300,000, without the prefetch of second leaves, failed 17,728.

## What failed, or was left

| | |
|---|---|
| A search that waits for memory twice: for the seven entries of its first three steps, and then for all that are left | Descents took 593 and 610 ns, against 617 and 575. It is in the history |
| Prefetching a packet's fields before the tracer walks over them | 39 to 48 ns against 58 and 63 for small packets, but 60 to 80 against 42 under a backlog. It was not tried at a relay, where the walk is 3%. It is in the history |
| Followers apply only every 25 ms, so that a group's state stays in the cache | Applying fell from 22.2 to 20.9% of the busy time, in one run before the sessions' prefetches were mended. That seemed too little for another timer |
| One Raft message for all the groups that two servers share | They already share a packet. Polling and receiving are about 2%, and a new message needs a feature level. Not built |
| Checking the names of the log's files less often | It is 1.2%, but it keeps a deleted file from losing confirmed writes |
| One checksum of a cold leaf, in place of two | The second catches a bit that flipped before the leaf was stored |

What is left is spread over the kernel, which has a third of the time, encryption, and hundreds of small functions.
Two things would touch much of it at once, and neither has been tried: optimising with a profile, and a cipher that uses VAES, which OpenSSL 3.0 lacks.
