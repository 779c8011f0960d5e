# What holds and request IDs cost, and two small cures

**Decision.** A leaf that is changed twice between checkpoints [takes its checksum at the next one](../src/replica/pager.cc), and a search [prefetches both cache lines](../src/tree/search.h) of a key.
No stored byte and no result changes. They save about 4% of a server's loop with IDs, and 2% without.
A third change kept other moves from the rest of a range that goes in several slices. It did well in a model and badly on the fleet, and **was taken back.**
**The aim of 70% is still missed on three servers:** they serve about 730,000 calls a second with holds and IDs, and 1.4M without.

## Where the time goes

Three servers with a core each and 4 million keys were offered 500,000 a second of `onsale`, with holds and IDs and without, while the machine's other cores were compiling. This is what they add to one write at one replica.

| | µs |
|---|---|
| The search for the record's place, and other searches whose nodes it has pushed out of the cache | 0.63 |
| Moving the rows of its leaf, which is nearly always cold | 0.37 |
| The pager's table, and checksums | 0.36 |
| Page faults and the allocator, as the table grows | 0.22 |
| Splits | 0.2 |
| The home's lists of logged writes and holds, divided over the three | 0.13 |

Nearly all of that is waiting for memory. An insert moves all of a leaf's rows, since its table of offsets grows, so each record touches about 50 cache lines. Only another format of leaf, or of the table, would change that.

## Checksums and prefetches

A leaf's checksum [used to wait](id-generations.md#checksums-splits-and-a-table-in-memory) behind eight other leaves, so nearly every write took one. But a hot group's leaf of records is changed dozens of times between two checkpoints.
A leaf's first change still takes its checksum while it is in the cache, so cold keys pay as before. So does every change while over 6,000 nodes are dirty, which bounds the pause at a checkpoint.

These are shares of the servers' loops, in %, from profiles of alternating runs.

| | With holds and IDs at 700,000: before | After | Plain at 1.35M: before | After |
|---|---|---|---|---|
| Checksums, with changing in place and freezing | 5.1, 4.8 | **1.7, 1.5** | 3.1 | **1.8** |
| The search | 19.1, 18.2 | 17.8, 17.5 | 16.7 | 15.9 |
| For comparison, the servers' µs for a call | 4.20, 4.30 | 4.23, 4.14 | 2.19 | 2.17 |

The totals differ by less than their noise. A write's median was 69 and 32 ms before, and 18 and 28 after.

## Crumbs that stay

The [fleet in the simulator](openings.md#a-fleet-in-the-simulator) ran with holds and IDs at 5M, for 6 s before an opening and 4 s after it. A read cost 1.5 µs and a write 7, a slice held a fiftieth of the usual records, and servers stalled now and then.
Its trace showed one hot row end up on five homes. Records had cut its first slice short, at a key inside the row. The source's next plan saw the rest as its own load, and gave the next crumb to another group, and so on.
Such cuts are not joined again until their records have expired, and most of the row's scans cross them. Commit 46b7350f reserved the rest for the first target.

| Seed | Thousands of scans sent on in a second, before the opening and 4 s after it | With the rest reserved | The slowest call after the opening, ms | With the rest reserved |
|---|---|---|---|---|
| 1 | 274, 255 | 75, 151 | 816 | **1,691** |
| 2 | 100, 117 | 82, 87 | 524 | 471 |
| 3 | 118, 231 | 122, 150 | 582 | 574 |
| 4 | 55, 94 | 55, 94 | 455 | 455 |

So it removes lasting cuts, and **does not shorten an opening.** The first seed's slower opening was not traced to its end. That run had other hot homes by then, and few of its moves had a rest. No call failed in any run.

The price is that a range with many records goes to one target, a slice at a time, while its source plans as if it had gone. After minutes of heat that may take many seconds, and no run was that long.

The fleet then ran holds and IDs at 5M, once with each build. Much else differed between them, and the sampled 10 s do not name the keys that moved.

| Build | The rest is reserved | Failed calls | Moves a second at the busiest sources | Thousands of scans sent on in a second, at the two worst homes |
|---|---|---|---|---|
| 3e478403 | No | 455,613 | 12, 8, 6 | 24, 19 |
| 2c6346d8 | No | 0 | 6, 6, 5 | 31, 21 |
| 95aa7e7c | Yes | 294,210, with no opening | 5, 4, 4 | **127, 70** |

In the last, those two homes stayed full for ten seconds, and made only 2.3 and 2.7 moves a second. That is the pace of one slice at a time with turns of 10 to 20 ms, and it carries less than the hottest row adds in records.
So the reservation probably kept a cut in that row for longer, and hid its load from the plan. That is an inference, but the change had shown no gain in any call's time, so it was taken back. The crumbs remain uncured.

## A wrong guess

With lighter calls, or on 45 servers, the model had no trouble at all, and it never failed a call as the fleet did. We had taken the fleet's samples to show that no loop was full. But they are means of 12 s,
and the hottest row at 5M asks for 280,000 calls a second, which is about what the busiest leader served. So a full loop that wandered is the likelier cause.
