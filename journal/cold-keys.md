# Cold keys

**Decision.** A leaf that is not in the cache is read with one system call, straight into its node, and its fingerprint comes from memory.
Both checksums are checked, but its rows are not validated again. A batch's leaves are sought together, and each only once.
New nodes wait on probation in a tenth of the cache, so cold ones push no hot ones out.
Writers are paced in the last quarter of the bound on dirty nodes, and that bound and the disk's threads follow the memory and the cores.
No format changes. What was left was mostly the checkpoint, which [page files](page-files.md) have made cheap.

## The problem

A tenth of `onsale` goes to keys that are in no cache. With 50 million keys on each server, release 0.8.0 bore about half of what it bore with 5 million.
A call of `uniform` cost three servers 27 to 31 µs, against 7.6 when its leaves were in memory. The limit for the difference is about 1.3 µs.

A miss read two pages, since it read [its block of fingerprints](bugs/fingerprints-outgrow-memory.md) again. It then copied the node a second time and validated every row.
Beyond 512 misses in a turn, reads went to threads, which cost more. After each large commit LMDB was opened afresh, so the next one faulted in every page that it touched.

## Why rows need not be validated again

A node enters a store in three ways. The group's own edits build it; or it comes in a snapshot, or from a salvage, and both of those parse it in full first.
So a stored node was valid, and a fingerprint that matches shows that these are its bytes. Its own checksum is still checked, which catches a bit that flipped in memory before it was stored.
Nodes from peers are parsed in full as before, and so are those that a thread reads, where the disk costs far more.
The scrub reads blocks of fingerprints from the disk even if they are kept in memory.

## What each change gains

Three servers with one core and 50 million keys each, freshly loaded, and ten clients on five cores. The rest of the machine was overloaded with builds, and shares the disk and the last cache.
**These are single runs, and such runs differ by 15%.** Each was offered more than it could serve: 900,000 of `onsale` for 6 s, and then 220,000 of `uniform` for 8.

| Each with those above | `uniform`: served | µs a call | `onsale`: served |
|---|---|---|---|
| Before | 94,000 | 31.5 | 686,000 |
| Fingerprints kept, one read, 2,048 reads a turn, LMDB kept open | 167,000 | 17.7 | 828,000 |
| Probation, one search for a batch, pacing | 180,000 | 16.4 | 717,000 |

The last figure is lower than the one above it, but code that had not changed also took half as long again for each call in that run. So it shows neither a gain nor a loss.
An earlier trial took the second row apart: 105,000 before, 135,000 with the reads, and 149,000 with LMDB kept open and with nodes' memory reused.

| By itself | Before | After |
|---|---|---|
| Applying a write among a million rows, in `group_bench`, three pairs | 0.92 to 1.12 µs | 0.82 to 0.93 |
| The same among 1,024 rows, where nothing misses the processor's cache | 0.53 | 0.57 to 0.68 |
| The longest that a replica applies nothing, beside checkpoints of 600 ms, simulated | 500 ms | 44 |
| Hot nodes that outlast a scan of ten times the cache, in a unit test | None, by reasoning | All |

## Where the time goes

Percent of the three cores, in the last row's runs.

| | Checkpoints | Reading threads | The kernel's part of a read | Checking | The cache | Searching | Applying | All else |
|---|---|---|---|---|---|---|---|---|
| `uniform` | 33 | 4 | 12 | 5 | 7 | 9 | 4 | 26 |
| `onsale` | 12 | 0 | 6 | 3 | 5 | 14 | 11 | 49 |

With 5 million keys, checkpoints, reads and checks took 3% of `onsale`'s time, and not 20. That accounts for the loss on three servers.
One run did stall, just after an overload of `uniform`: two servers reported waits of 5 s and handed their groups over, and almost nothing was served for 11 s. That figure is what a server reports once a checkpoint has kept writes waiting for 5 s.
The likely rest, which was not reproduced: a successor is chosen by its log alone, and one that is far behind in applying serves not even reads until it has caught up. A server should report that backlog with its other delays.

## Six servers, with relays

With six servers of one core, 100 million keys, 100 clients, TLS and a round trip of 2 ms, `uniform` costs the servers 38 to 43 µs a call, and the cheaper reads raised what is borne by only about a fifth: to 100,000, 119,000 and 119,000, against 83,000, 100,000 and 100,000.
One profile of that shape, with operations in sections and at 110,000 a second, shows two reasons. Its clients had only two cores, so it was not run at saturation.

- **Cold keys are only 13 of the 42 µs:** checkpoints 7, the kernel's reads 3, checking and the cache 3. Searching and applying are 4. Most of the rest goes on packets, turns and syncs, since the servers sent a packet for every three or four calls.
- **Three servers lead every group.** The planner chose three relays, and a relay leads nothing. Both relays of one set of replicas left its third server all twelve of its groups, and so the reads of half the keys.
  That server also applies and checkpoints as much as any other, on the same core. It was 83% busy, and its two relays 65 and 67%. A hot range in that half has no other leader in its set to go to.

So the next gain at this shape is probably in letting a relay lead while its set's only leader is full. That was not tried.

## What failed, or was left

| | |
|---|---|
| Pacing only while over three quarters of the bound | The writes that had waited took all that a checkpoint freed at once, and then crawled: the longest wait was still 369 ms. So pacing goes on for as long as it slows anybody |
| Passing probation by a use in the second half of the stay | While the cache had only hits, nothing moved through the queue, so the hottest nodes had no late use and a scan took them all. Turns of use are counted instead |
| Finding each write's branch ahead of time too | It overlapped nothing, and cost a second search |
| A list of spare blocks for nodes | Not built. The allocator is about 1% of the profile, and the list would hide a use after free from the sanitizers. Larger slabs gave 32.0 µs against 32.5, which is noise |
| Copying from a memory map | Not built. The trial gave 9% more, but a page that has left the kernel's cache would block the loop for as long as the disk hangs, and nothing can tell beforehand |
| Loading a write's leaf by its hint | The leaf may have been freed since the last checkpoint, and the store would still have it |
