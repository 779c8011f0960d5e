# Making a write cheap

**Decision.** A write changes its leaf in place, and the checksum is taken when the leaf leaves memory.
A turn's writes are one log entry, in a flat encoding that is read where it lies.
Each write names the leaf that its home found, so that the tree is descended once and not four times.
With one hot group, a write now costs its home 3.1 to 4.0 µs, against 7.1, and each follower 0.9 to 1.3 µs, against 2.8.
**The aim of 2 µs was missed**, on a machine so crowded that nothing stayed in a cache.

## The problem

When an event opens in `drop`, 240,000 writes a second meet one home, which had carried 76,000 at best. Spreading them takes moves, which are the slow reaction.
And a [mirror](../src/walk) of a hot range pays for every change, so it could not win while a change copied and summed 4 KB.

## Where the time went, and goes

Three servers, 3 million keys, and 20 clients with the policy `route`. The benchmark was patched so that `paper50` made only inserts and deletes, over 32,768 keys of
one group. `perf record -e cpu-clock -g` sampled the servers, and each sample of a loop went to one line by its stack. The machine was a 32-core AMD EPYC with 1 MiB of L2 for each core,
**at a load average of 50 to 80**. The same code varied by half from one minute to the next, so the table has the best run of the new code and a usual one.

| µs for a write | Home, 72a7bf6 | Home, best | Home, usual | Follower, 72a7bf6 | Follower, best | Follower, usual |
|---|---|---|---|---|---|---|
| System calls | 0.43 | 0.22 | 0.22 | 0.14 | 0.06 | 0.08 |
| Dispatch | 0.37 | 0.29 | 0.35 | | | |
| The `Writer`, and proposing | 0.66 | 0.39 | 0.41 | | | |
| Raft and the log | 0.29 | 0.05 | 0.06 | 0.19 | 0.04 | 0.05 |
| Descents | 0.79 | 0.24 | 0.35 | 0.33 | 0 | 0 |
| Retry records | 0.34 | 0.12 | 0.19 | 0.30 | 0.12 | 0.17 |
| Decoding the entry, searching the leaf and changing it | 1.14 | 0.57 | 0.89 | 0.91 | 0.55 | 0.78 |
| Answering | 0.98 | 0.54 | 0.42 | | | |
| The rest: Protocol Buffers and the allocator, whose stacks are lost, and the turn | 2.08 | 0.68 | 0.86 | 1.01 | 0.16 | 0.16 |
| **The loop** | **7.08** | **3.10** | **3.75** | **2.88** | **0.93** | **1.24** |
| Offered, thousands a second | 120 | 240 | 240 | | | |
| Served | 99 | 240 | 183 | | | |

The best run is of 79a1ca5, before the change to answering. It had no error, but a p99 of 428 ms. In the other two, and in two more like the usual one (3.7 and 4.0 µs), the home was given about 70% of a core and fell behind.
So one home *can* carry 240,000, but not with time to spare on this machine. **A quiet one has not been measured.**

At 80,000 a second the gain is smaller, because packets and wake-ups count for more and caches are colder: the three servers together took 17.9 and 17.2 µs before, and 14.0 and 13.3 after.
`append`, offered 150,000 and 250,000, served 114,000 and 140,000 before, and 150,000 and 222,000 after. `uniform` at 60,000 did not gain (22.9 µs before, 24.0 after, one run each):
its batches hold one write, and its cost is in [packets and syncs](cost-of-an-operation.md).

In a warm cache, `group_bench` applies a write in 0.4 to 0.6 µs, its retry record included.

## In place

A node with one reference may be changed, and any other is copied first. So a checkpoint, a mirror or a test that keeps a `NodeRef` keeps its version, with no rule to remember.
The bytes are the same either way, which a test holds against the older level. A write that would split or merge its leaf, or change what its parent knows, takes the old path.

The obstacle was the group's digest, which summed the checksum of every version.

| Option | |
|---|---|
| Sum a hash of each *change* | Cheap, but a leaf that is spoiled in memory would get a good checksum and agree for ever. `verify` would be weaker |
| Take the checksums at logged moments | Leaves that were evicted meanwhile must be read again |
| **Subtract a leaf's checksum at its first change, and add the latest at any later time** | The sum telescopes, so it does not matter when each replica does so. Every present byte is still covered |

Versions that come and go between two checksums are not covered, but replicas that differed only in those no longer differ.
At most 1,024 leaves of a group wait for their checksums, so that a checkpoint does not begin with a long pause. Scattered writes therefore still pay for one each.

## One entry

The plain way is to gather a turn's writes and propose them at its end. But the proposal may then be refused after its writes were admitted, and a seal proposed meanwhile overtakes them.
Instead the first write is proposed at once, and **the entry stays open until Raft is next polled**. Later writes are appended to it. Each has its index, its order and its refusal just as before.
The rule that keeps this safe is checked where entries are packed: an entry is closed before anybody else can see it. A recovering member's request for a copy closes it too.

An entry may now stop half way, for want of a node. Loading every leaf first would not prevent that, since a merge needs a neighbour. Saving the position with the checkpoint would be wrong after a rescue that lost the entry.
So a checkpoint that falls due waits for the entry's end, and no new entry begins meanwhile.

Loads and versioned writes are still logged alone. A salvage names conflicts by their entries' indexes, and they gain little from a batch.

**The hint.** The home descends when it admits a write, to start any load and to see whether a hold is ending. It logs that leaf's ID, for 8 bytes. IDs are never reused, so a leaf with
that ID which covers the key is the right one. Otherwise the replica descends. That did more than sorting or interleaving descents could, since it leaves none to overlap.

**Retry records** were a B-tree for each session. They arrive in order and leave from the front, so they became an array. That was [undone](measurements/mirror-review.md), because a caller can choose another order.

## What did not help

Prefetching the next write's leaf (d6ff58e, removed in 86cbf99). Millions of writes a second in `group_bench`, in two runs:

| | Among 32,768 rows | Among a million |
|---|---|---|
| **None** | 1.58, 2.61 | 0.51, 0.78 |
| The leaf's header and offsets | 1.22, 2.24 | 0.52, 0.84 |
| The whole leaf | 1.21, 1.82 | 0.70, 1.00 |
| The header three ahead, and then the whole | 1.18, 1.70 | 0.63, 1.01 |

It pays only for long batches over cold leaves, and scattered writes make short batches. Prefetching the *continuations* that are about to be answered did pay: 0.46 and 0.44 µs for answering, against 0.60 and 0.62, in alternate runs.

## Wrong guesses

- That the copy and the checksum were the cost. With only those gone, the three servers took 14.4 µs against 15.6. The rest was spread over everything that is done for an entry.
- That the set of logged request IDs was free. It was the home's second largest line, all in cache misses. Only a write that may be a retry looks there now.

## What remains

- Half of the home's time is not the write's own: parsing the continuation, dispatching it, and encoding the reply, as for any operation.
- **Fresh pages.** In some runs the kernel took up to 1.1 µs a write, in bursts, to clear pages that the heap touched for the first time. These small clusters had never needed the memory.
  A server that has [kept its pages](stalls.md#pages) should be spared that, but one that has just restarted is not.
- **Scattered writes** still cost a packet and a sync each. Nothing here changes that.

## Wide records: narrowed down, and not explained

In all the runs that missed the limit with `wide` records at 120,000 a second over 65 s, reads had a p99 under 4 ms, while the writes' p99.9 was 38 to 231 ms. Only writes wait for the log, and all twelve servers shared one virtual disk.
That points to the log's sync, and not to the loop. Checkpoints were the suspects. On another machine, six servers with 10 million wide keys at 60,000 a second were traced for 38 s. The log's synced writes took, in ms:

| While | p50 | p90 | p99 |
|---|---|---|---|
| No checkpoint was writing | 0.25 | 0.86 | 3.96 |
| One was writing out its pages | 0.26 | 0.87 | 4.01 |
| One was in its last sync | 0.26 | 0.93 | 3.95 |

The longest was 30 ms, and checkpoints wrote at most 19 MB a second. So on this disk they do not delay the log, and the stalls did not occur. What is left to suspect is the first machine's disk: a limit on its rate, or its host writing back the 9 GB just loaded.

## Commits

347405a changes leaves in place, 19b7b00 has the batches, hints and arrays, and cbd11e2 the home's cache misses. The other ways to keep the digest, and to gather a batch, were not built.
