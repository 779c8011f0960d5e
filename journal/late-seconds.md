# Why single seconds were late, and what a write costs its replicas

**Decision.** A checkpoint's thread sleeps after every 0.4 ms of work, and rests between the steps of its sync, unless memory is short. Then it gets a third of the core.
Dirty nodes borrow the room that the cache does not need. A large server reads a cold leaf on its loop, which it had never done because of a bug.
On `uniform` at 700,000 a second, the loops' waits of over 4 ms for their core fell from 221 in 12 s to none, and a write's p99 from 11.1 ms to 8.2.
Under a gap, the log is synced about once in each.
What is left is the one disk that twelve servers share, the long turns of hot homes, and the plan's survey.

## How they were found

A patched build noted each turn of over 2 ms, with its CPU time and its time in the kernel's run queue, and each sync of over 2 ms. `perf` samples that fell inside long turns said what those did.
Unless stated, figures are single runs of twelve servers, each on one core, with 19 clients and 20 million keys, on a 32-core virtual machine that ran nothing else. Before these changes:

| Over 4 ms; over 8 | `onsale`, 850,000, 29 s | `uniform`, 400,000, 12 s | Cause |
|---|---|---|---|
| The loop waited for its core | 222; 3 | 411; 3 | A checkpoint's thread |
| A sync, until the loop saw it | 447; 116 | 3,490; 262 | Checkpoints' writes, and the row above |
| A turn's own work | 68; 21 | 104; 0 | Applying, first touches of huge pages, beginning a checkpoint, the plan's survey |
| The loop was blocked | 4; 0 | 1; 0 | |

Cuts and moves, log segments, scrubbing, rehashing and freeing memory did not show.

## Checkpoints

[An earlier attempt](checkpoints.md#out-of-the-logs-way) tried priorities and yielding, in vain: a thread that has the core keeps it until the tick. One that is asleep cannot.

| `uniform` at 700,000 | Waits for the core, over 4 ms | Syncs over 4 ms | p99, lookup / write |
|---|---|---|---|
| **All the changes** | 0 | 50 | 5.0 / 8.2 |
| No sleeps, no rests and no prefetching | 221 | 377 | 7.3 / 11.1 |
| No borrowing (the host took 8% of this run) | 228 | 16,392 | 47 / 1,190, and rising |

Sleeps and rests were not measured apart. Even the first row had two late seconds of 15, and twelve syncs of over 16 ms: it looks like one pause of the disk.

**Borrowing.** A server here has 150 MB of leaves, and checkpoints ran back to back beyond 64 MB of dirty ones, while the cache for clean ones was half empty. With borrowing they take 0.23 cores and not 1.27.
It does nothing for a server whose data is far larger than its memory. There a changed leaf costs a checkpoint about 14 µs, spread evenly over LMDB, the audit, the page cache and the write-out.

Four servers that loaded 20 million keys and then ran `uniform` peaked at 544 MiB, against 516 for release 0.5.0. The load took 9.2 s against 7.9, in single runs on a crowded machine; the rests may be why.

**Starving writes.** At a niceness of 10, checkpoints had 0.8 of the twelve cores in that state. They fell behind, and writes timed out at 10 s while reads were served. At 3 they had 1.27, and writes took 2 s. The hosts' noise differed between those runs.

At most 256 leaves now wait for their checksums, and not 1,024. Beginning a checkpoint fell from 42 samples in long turns to 2, in runs of 29 and 12 s.

## Cold leaves

The loop reads a leaf from the page cache itself only once its own cache is full, to keep first touches off it. *Full* meant 15/16 of the bound. But the stores' fingerprints count against that bound too, and
beyond about a gigabyte they take more than a sixteenth. So on every large server each miss went to a thread and back, on all three replicas. One machine never showed it, since there all leaves fit.

With four servers, 12 million keys and a cache of 32 MiB, at 100,000 a second, the reading threads took 0.77 cores. Now they take 0.02, and the loops 0.22 for the same reads. On a fleet they had taken 15% as much as the loops.

## Applying

A write cost each replica about 2.8 µs on a crowded machine, against 0.5 in a warm cache. [Prefetching](../src/group/lookahead.h) a batch's leaves and sessions took applying from 10.1% of the servers' time to 9.1% on `uniform`.
[A queue](../src/group/queue_map.h) for a session's records took those from 2.9% to 1.9% on `onsale`, with the prefetching. **Both were expected to gain far more:** a batch holds few writes, and the misses mostly moved into the prefetches.
Copying and parsing entries is under 2%, so the encoding was left alone. So was the work for idle groups, which is about 2% on a fleet.

## Syncs and the spare follower

A sync costs about 48 µs of CPU, four fifths of it inside the system call. So io_uring could save little, and was not built; only fewer syncs help.

| Change, on `onsale` at 850,000 | |
|---|---|
| At least 0.9 ms between syncs | 11.8 µs an operation against 13.3, but a write's p50 was 4.9 ms against 3.7, on a noisier host. So there is no such wait while links have no gap. Under a gap it is three quarters of that, which was not measured alone |
| The spare's batches of 64 KB, not 2 | No CPU saved, and five times as many turns of over 4 ms, since a batch is applied at once. They are 8 KB, which was not measured alone |
| No spare at all, two runs each | A write's p50 3.1 ms against 3.3, and its p99 6.2 against 7.2 and 7.5, for 2.5% more CPU and 5% more packets |
| No spare for a group whose commits overlap and take under 3 ms | A write's p99 was 8.7 against 14.4 in a noisy pair of runs, and 8.1 against 7.6 in a quieter one. At 1.7M, lookups were slower. Commit fad3ee4 has it, and 721457d removes it |

So the spare stays. Doing without it everywhere would add packets where they are dearest. Doing so only while the directory states no gap is the next thing to try.

## Where that leaves a write

| Runs of 5 to 15 s | A write's p50 | p99 |
|---|---|---|
| Idle | 0.8 ms | 1.5 |
| `onsale`, 850,000, the three quietest runs | 3.1 to 3.3 | 7.2 to 7.6 |
| `onsale`, 1.7M | 7.5 | 217 |
| `uniform`, 700,000 | 3.4 | 8.2 |
| `uniform`, 1.2M | 4.6 | 17 |

The first and the last had the rule that was removed. In one run at 850,000, two seconds had a p99 of 26 and 50 ms although no server stalled, so some cause lies in the clients or the host.
