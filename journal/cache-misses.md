# Waiting for memory, in groups and the pager

**Decision.** A hot leaf's checksum is taken once for a checkpoint, and not for each write. Prefetches are written so that the compiler cannot drop them.
Nothing that replicas store or send changes, and every node is checked as before.
**Together these take about 1% off a call, where a tenth was needed.** Six other changes were built, and showed no gain beyond the noise. They are in the history, up to commit 2c169500.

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

Nanoseconds a call in the functions that a change touches, from profiles of three servers with 30 million keys, on a crowded machine. One program's figures differ by a tenth between runs.
The later program had the first four changes of the next table too, which touch other functions.

| Change | Load | Before | After |
|---|---|---|---|
| A leaf that is changed again stays out of the digest until the checkpoint | `onsale` at 650,000, on three cores | 51, 46 | 33, 27, 26 |
| | `onsale` at 300,000, on two | 78, 82 | 36 to 44 |
| | `uniform` at 170,000, on three | 194, 183 | 194, 184, 181 |
| Prefetches of sessions that survive | `onsale` at 650,000 | 136, 130 | 114, 90, 122 |
| | `onsale` at 300,000 | 164, 175 | 131 to 151 |
| | `uniform` at 170,000 | 319, 312 | 217, 228, 284 |

The servers' total under `onsale` was 4,527 and 4,472 before, and 4,494 to 4,512 after, since the cores were always busy. The ladder was not run.
At 400,000 on two cores, the one run before failed no call, and three runs after failed 1,739 to 49,897, with their cores only 88 to 92% busy. So did one of five at 300,000. Other work probably took the machine, but that was not shown.

## What failed, or was left

The first three were measured together, as above. Descents, scans and cold reads took 1,031 and 1,056 ns of `onsale` before, and 1,067 and 1,001 with all three. Under `uniform` they took 5,186 and 5,073, and then 5,051 and 5,214.

| | |
|---|---|
| A batch reads its cold leaves last, after their entries in the node table have been prefetched | The table took 519 and 476 ns of `uniform` before, and 402 to 486 after. Descents rose from 1,596 and 1,797 to about 1,900 |
| A read borrows its cold leaf, which is kept only if it is wanted again | Evicting and the allocator took 1,011 and 1,080 ns of `uniform`, against 1,188 without. Without it that sum was 992 under `onsale`, and 5,188 under `uniform`. It is the likeliest to gain on a quiet machine |
| A scan's second leaf is prefetched | Scans fell from 149 and 164 ns to between 116 and 141, and descents rose by about as much |
| The index of branches knows their ends, so that none is read | 139 and 143 ns before, and 126 to 137 after |
| A search that waits for memory twice: for the seven entries of its first three steps, and then for all that are left | Descents took 593 and 610 ns, against 617 and 575 |
| Prefetching a packet's fields before the tracer walks over them | 39 to 48 ns against 58 and 63 for small packets, but 60 to 80 against 42 under a backlog. It was not tried at a relay, where the walk is 3% |
| Followers apply only every 25 ms, so that a group's state stays in the cache | Applying fell from 22.2 to 20.9% of the busy time, in one run before the sessions' prefetches were mended. That seemed too little for another timer |
| One Raft message for all the groups that two servers share | They already share a packet. Polling and receiving are about 2%, and a new message needs a feature level. Not built |
| Checking the names of the log's files less often | It is 1.2%, but it keeps a deleted file from losing confirmed writes |
| One checksum of a cold leaf, in place of two | The second catches a bit that flipped before the leaf was stored |

What is left is spread over the kernel, which has a third of the time, encryption, and hundreds of small functions.
Two things would touch much of it at once, and neither has been tried: optimising with a profile, and a cipher that uses VAES, which OpenSSL 3.0 lacks.
