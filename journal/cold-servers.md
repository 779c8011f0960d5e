# What a cold server spends

**The problem.** At the peak, about 90 of the fleet's 120 servers hold no hot keys. Each served some 1,100 operations a
second and used a fifth of a core, so together they took about half of all the servers' CPU.

The same shape on one machine: 24 servers with `--cache-mib 16`, 60 million keys, 60 clients, `uniform` at 26,400 a second,
so that nearly every operation misses the cache. A 32-core virtual machine that was busy with builds (load average 16 to 50):
trust the counts, and the CPU only roughly. Single runs, counted over 7 s from `/proc`, for each operation:

| | Wake-ups | Servers' packets out | TCP segments, clients' too | CPU, µs | Lookup / write p50, ms |
|---|---|---|---|---|---|
| Before (f1686e9) | 5.3 | 1.90 | 3.86 | 278 | 0.41 / 1.2 |
| Reads from the page cache on the loop (4852df3) | 3.8 | 1.87 | 3.81 | 176 | 0.26 / 1.1 |
| **And spares (8cbe0c6)** | **3.1** | **1.57** | **3.41** | 177, 191 | 0.32 / 1.2 |
| And a pace of 2 ms, an experiment | 2.3 | | 3.34 | 159 | 0.81 / 4.3 |
| Or of 4 ms | 0.9 | | 3.02 | 93 | 3.1 / 12.0 |

There were 13.7 system calls an operation at first. The profile is flat: the cost is in waking, with cold caches, not in any work.

## A miss without a thread

A miss woke a disk thread, which woke the loop, to copy a page that was in memory all along. The loop cannot go through
LMDB's map, since a fault there waits for the disk. Asking `mincore` first would need the same for each of LMDB's own pages on the way.

But the store already keeps a fingerprint of each node, and a node's page number fits in its padding. So the loop calls
`preadv2` with `RWF_NOWAIT` and checks the fingerprint. It needs no transaction: a page that has been reused does not match.
Whatever goes wrong, a lock that is held included, the node is left to the threads, which alone report damage.
They also still read nodes of under half a page, those beyond 512 in a turn, and everything on a file system without such reads, such as tmpfs.
Newer kernels start the read of a page that is absent, which the thread then waits for; starting it could itself wait, on a disk whose queue is full.

## Spares

A commit needs one follower. The other, the *spare*, is sent its entries with the heartbeat that it gets anyway, or when
they reach 2 KiB, so a hot group is hardly affected. Whichever is further on is the one that is needed, so each heartbeat is a race that the quicker wins.
When a commit takes twice as long as usual ([`raft/hedge.h`](../src/raft/hedge.h)), both get everything for the next 60 ms.

- **The price** is that a write which meets a slow follower, or a slow disk at the leader, waits up to 15 ms longer; and the third copy of an
  acknowledged write may be a heartbeat behind. The gain in CPU was within this machine's noise. It should count where packets are dear.
- A spare cannot win an election while it is behind. Its asking now makes the other stand at once.
- A follower used to answer at once for the lease, and again after its sync. It now gives its disk 15 ms.
- **A bug** that Raft's chaos test found at once: a heartbeat sent one append, so a spare whose entries needed several fell behind for good.

## Why `uniform` costs more than in the first version

At 100,000 a second on twelve servers it [cost 20% more](measurements/one-machine-earlier.md#with-no-hot-keys-at-a-low-rate). One run each of `first-version` and of 8a7a191,
at a load average of 99: the same packets (0.88 and 0.89 out for each operation), but 0.35 wake-ups against 0.43, most of them the log's, and 35 µs against 38. A server with time to spare
[shortens its pace](replaced/pacing.md), and so syncs more often; the median lookup took 1.7 ms, not 3.4. Holding the pace at 1 ms or more took another pair of runs from 0.51 wake-ups to 0.42, and from 43 µs to 39.

## What is left

Half of the wake-ups are the log's: three for each sync on this disk, which has no forced unit access, and then the loop's. A
client's bare acknowledgement of each reply is one segment, which TCP does not let it skip. Only a longer pace cuts the rest, as the last rows show.
