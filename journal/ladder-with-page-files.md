# The ladder with page files

**Decision.** The store gets no further redesign. With [page files](page-files.md), checkpoints are 3% of the servers' time under `onsale`, and no other single part of storing is over 4%.
Three small things were changed: the allocator's settings, `verify`'s walk, and what a restarted server says of itself while it replays its log.
Six servers bore 760,000 calls a second of `onsale` in two runs of three, and 260,000 of `uniform` in two of three. Release 0.10.0 bore 760,000 and 170,000 in one of three each.
At 920,000 they serve all, but refuse some calls in episodes of three or four seconds. Those come from reactions to load, and not from the disk.
LMDB's writer stays, since a server must write files that the release before it can read until the level has risen.

## Where the time goes

The shape of the row `main-job`: six servers with one core and 50 million keys each, 100 clients, TLS, and a round trip of 2 ms. These are single profiles of a crowded machine, in percent of the six cores.

| | `onsale` at 550,000 | `uniform` at 200,000 |
|---|---|---|
| Busy | 87 | 75 |
| Homes' batches, without the kernel's reads | 17 | 12 |
| Applying, on all three replicas, likewise | 15 | 9 |
| The kernel's part of cold reads | 3.7 | 8.4 |
| Sending and receiving; TLS | 8; 7 | 5; 2 |
| The allocator | 4.8 | 4.5 |
| The log's syncs, of which a quarter checks its files' names | 4.3 | 2.7 |
| Relaying | 3.3 | 3.4 |
| Checkpoints | 2.5 | 7.4 |

Much of a call's cost is paid for each packet, turn and sync, so it falls as the rate rises: under `uniform`, from 29 µs at 150,000 to 16 at 330,000.

## Beside 0.10.0

One quiet machine, taking turns. `onsale` ran for 33 s, with one opening, and `uniform` for 6 s. A rate is *borne* if no call fails and the median is within 50 ms, and each series ended at its first miss.
The later program was d20ef377, which has the allocator's settings. The host took much of the machine during 0.10.0's second run. **No rate was held for 65 s.**

| Thousands a second | 0.10.0 | Page files |
|---|---|---|
| `onsale` at 760 | Median 56 ms; 3.8M failed; **borne** | 39,621 failed; **borne; borne** |
| µs of the servers for a call, there | 6.8; 7.7; 6.6 | 7.0; 6.2; 6.6 |
| `onsale` at 920 | 2.0M failed, and 860 served | 7,523 and 27,985 failed, at 5.7 and 5.8 µs |
| `uniform` at 170 | Median 67 ms; **borne;** 68,098 failed | |
| `uniform` at 260 | At 215, 70,348 failed | Median 68 ms; **borne; borne** |
| `uniform` at 330 | | Median 52 ms; 21,457 failed |

Release 0.8.0 [bore](measurements/where-the-time-goes.md) up to 400 and about 100. So `uniform` is at about 2.6 times that, and `onsale` between 1.9 and 2.3 times, where 2.5 was wanted.

**A wrong guess** was that the episodes were checkpoints or the cleaner, since most began 15 to 25 s into a run. One was profiled by the second, at 720,000 on the crowded machine. Checkpoints stayed at 2 to 8% of each core throughout.
What rose was handshakes, from nothing to 2.4% of all cores, as clients changed their relays; and calls that waited at gates, from 0.1 to 1.7%, beside moves. Every core had been about 90% busy before. What set it off is not known.

## What each change gains

| | Before | After |
|---|---|---|
| Slabs of 16 pages for nodes, and a larger cache for each thread: the allocator's share of the busy time under `onsale` | 5.5%; 4.3% | 3.1% |
| The same under `uniform` | 6.0% | 3.4% |
| `verify` of 100 million keys on six servers, with a lane for each leader. Single runs, with the files in the page cache | 48.4 s | 9.4 s |

Earlier trials of the allocator showed nothing, since they compared rates that differ by 15% between runs. Shares of a profile show 2%.
A load of several nodes now also asks the disk for all of them first, so each reading thread has up to 32 reads under way, and not one. **That was not measured,** since the page cache held all the data.
Those six servers were healthy 5 to 8 s after they had all started, with 12 GB to read from one disk.

## Scattered puts

Three servers with two cores each and one shared disk, 30 million rows of 128 bytes, and one client. These are single runs of 15 to 35 s, one after another, and not of ten minutes.

| Offered | Served | p50, p99 and slowest, in ms |
|---|---|---|
| 18,000, twice | All | 5, 29, 72; 4, 15, 47 |
| 54,000 | All | 8, 314, 481 |
| 150,000, with at most 50,000 open | 59,000 | 754, 2,155, 2,443 |

No call that was sent failed. Release 0.8.0 served 18,000, and stalled for seconds.

## A cold page cache

Three servers with two cores each had 3 million rows of 128 bytes, and `--memory-mib 192 --cache-mib 16`. `dd iflag=nocache` dropped their stores from the page cache five times a second, which left 34 to 53 MB of 1,200 in it.
Other work kept the disk and the other cores busy. Steps lasted 4 to 10 s, and each client had at most 50,000 calls open.

| Offered | Served | p99 in ms | The idle disk's limit |
|---|---|---|---|
| 20,000 gets, three runs | All | 9, 16, 6 | |
| 240,000 gets, three runs | 103,000, 164,000, 141,000 | 1,200 to 2,500 | 130,000 reads a second |
| 5,000 puts | All | 9 | |
| 40,000 puts | 12,000, and 33 timed out | 3,200 | 20,000, if each page is read first |

Release 0.8.0 took turns with it, but **its gets cannot be compared**. It maps its files, so 420 to 700 MB stayed cached, and it served 116,000, 240,000 and 240,000.
Even so, its p99 at 5,000 puts was 1,065 ms, and of 40,000 it served 3,100, while 87,000 timed out. No answer was wrong in either.

## Failed calls in an upgrade with kills

A run of the conversion with kills had failed 3,334 calls, and left no record. So three servers with 12 million keys went from 0.10.0 to page files under 10,000 calls a second, and were killed nine times, twice during conversions, each time once the cluster was healthy.
Nothing was lost, but 1,766 calls failed, all within three seconds. The machine was overloaded, so two servers found themselves slow. The third had been running for 0.6 s and had reported no delay, so they handed it all thirteen groups.
Its log was complete, but it had up to 30 s of that to apply with an empty cache. [Cold keys](cold-keys.md#where-the-time-goes) had suspected this of a successor that is chosen by its log alone.

Such a server now states a delay of 750 ms until it has applied what it found in its log, so only a leader that is stuck hands it a group. Like any server that was slow, it then relieves no slow one for a minute.
Stating 19 ms avoided that suspicion, but leaders that waited 80 ms still handed over, and a call of the new story took 1.2 s, as without the change.
The same run then failed no call, and its slowest took 0.6 s. That is one run, on a machine whose load varies. A member that falls behind in applying later on still says nothing of it.

With a kill every second and no wait for health, 27,720 calls failed, and 7,099 when all three were killed at once. No majority is up for part of those runs.

## Left

| | |
|---|---|
| Giving the memory of LMDB's buffers to the cache | It would save a twelfth of the cold reads, by calculation, and take as much from the page cache |
| Overlapping the misses in a page file's table | They are 3% of `uniform`'s time. Under `onsale` a batch has too few cold leaves to overlap |
| `verify`'s walk in the file's order | The check of each replica's file is in that order. The walk compares leaves with their parents, and so goes by key |

## The release, beside 0.8.0

The whole row, for 65 s, on a machine that ran nothing else. The builds took turns, and no answer was wrong. Pairs are lookups / writes, in ms.

| Run | Borne | p50 | p99 | Servers' and client's µs for a call | Disk, GiB | Long runs that missed first |
|---|---|---|---|---|---|---|
| 9b24df91 | 393,000 | 22 / 28 | 283 / 230 | 13.4; 14.5 | 10.8 | 436,000 and 414,000 failed calls |
| 22332d3d | **None found** | | | | 11.3 | |
| 9b24df91 | 448,000 | 27 / 35 | 468 / 328 | 11.8; 12.7 | 10.8 | 523,000 to 472,000 failed calls |
| 22332d3d | 1,056,000 | 38 / 48 | 164 / 173 | 4.9; 4.0 | 14.0 | |
| 9b24df91 | 363,000 | 25 / 35 | 333 / 318 | 13.7; 13.8 | 10.6 | |
| 22332d3d | 1,086,000 | 37 / 45 | 171 / 164 | 4.7; 3.7 | 14.2 | 1,267,000 failed 4,740 calls; 1,204,000 and 1,144,000 missed by their medians |

The medians differ by 2.7 times. But the first search for 22332d3d found nothing: its first step, of 800,000 just after the load, had a median over 50 ms, and its second failed 9,600 calls.
The search does not descend below its first step, so what that cluster bore is unknown. The cause was not traced.

With `--workload uniform` and long runs of only 20 s, 9b24df91 bore 84,000 and 88,000, and 22332d3d bore 249,000 and 276,000.
The second search of 22332d3d was cut off by a time limit, at 243,000 or less. It left a server running, which spoilt the third run of 9b24df91.
