# Sweeping ended holds in spare time

**Decision.** After each erasure, a server's homes pause for its measured cost times the [price](../src/flow/signal.h) of the member that is shortest of time.
That replaces a constant of 250 µs a leaf. The price is capped at 40, which is about the old pace, and counts as that while dirty nodes are near their bound. No pause [lasts over a second](measurements/write-path-review.md).
A leaf loses its rows without the others being decoded, which halves the work.
A million scattered holds went in 6.6 s, against 9.3 s, on a crowded machine. **The aim of 2 s was missed**,
and cannot be met on six cores while every leaf is rewritten.

## The problem

A million holds scattered over 20 million keys touch every leaf. At [4,000 leaves a second in each server](expiry.md#a-million-in-one-second) they took 8.5 s to go, however idle the cluster was, and a saturated server gave them as much time as an idle one.
No caller sees the delay, since a read or a write that meets an overdue row has it erased first. What waits is the space, and the count of keys.

## What was measured

Erasing seven rows from each leaf, in `group_bench`: 81,000 and 105,000 leaves a second before, and 155,000 and 209,000 after. The leaf had been decoded and built again, and each of its ancestors had added up all its children.
The bytes are the same as before, so this needs no feature level.

Six servers under `onsale` at 50,000 a second, one run each, at a load average of 55 on 32 cores. CPU and bytes are from the holds' first second until the last was gone, and include the sale's.

| | Gone after, s | The loops' CPU, s | All the servers' CPU, s | Written, GB |
|---|---|---|---|---|
| 72a7bf6 | 9.3 | 16.8 | 27.7 | 3.1 |
| 79a1ca5 | 6.6 | 12.3 | 22.5 | 3.2 |

The sale alone took 1.7 to 2.1 CPU-seconds a second. Its p99 was over 30 ms before any hold ended, so these runs say nothing of the limit. A machine that wakes its processes late has a high price, so the sweep held back, as it should.
The second run stopped sweeping altogether while dirty nodes were near their bound. That could starve the sweep under a long load, so it now only slows.

On twelve servers with a core each, as `scripts/measure --row expiry` has it, cabf37d took 2.05, 1.90 and 2.01 s, with the same pace. The sale had three clients, and builds shared the machine.
Its writes' p99 was 6.7, 5.7 and 79 ms, and only the second run was within the limit of 10 ms in enough of its seconds. So the time is about at its aim there, and the limit is unproved.

## What remains

Beyond the sale's share, the second run took about 11 CPU-seconds. Over half of that is on the disk's threads: the index is larger than the caches, so each leaf is read, checked and written again by three replicas.
With a core for each of six servers, that is nearly 2 s even if they did nothing else, and the last hold ends a second after the first.

To go faster, the leaves must not be touched. An entry could say that everything up to a time is gone, and leave each leaf until it is next written. Every reader of a leaf, mirrors too, would then have to filter its rows, and the count of keys could not
be kept. The space would come back no sooner. That was not built.

## Commits

f5229f5 made the erasure cheaper, and 79a1ca5 set the pace.
