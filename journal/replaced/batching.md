# One batching rule

A process asks for a gap between the packets on each of its links: 2 ms × the share of its time that goes on packets × (its [price](../signal.md) - 1),
plus twice the delay that its machine adds. A link keeps the longer of its two ends' gaps, up to 5 ms, and a loop pauses for a third of its own.
Nothing waits on a quiet link, or when a client has no answer on its way. A peer that falls silent gets ever fewer packets.
**It has given way to [fixed waits](../few-waits.md);** commit 44c0591 has it. It had replaced [four](pacing.md): the loop's bands of busy time, the pace asked of clients, the relays' gap by the size of the cluster, and the pace kept in a crowd.
It halves the packets of a hundred clients, and misses the aim of a median of 10 ms on the fleet.

## Why this form

A gap *g* adds *g*/2 to each operation, and packets take a share of the time that goes as 1/*g*. The sum of the waiting and the priced time is least where *g* is in proportion to that share
times the price. So no count of peers is needed.

| Other options, by argument | |
|---|---|
| Keep packets to a fixed share of the time | It spends every idle core on latency, as the bands did |
| Nagle's rule alone: one packet in flight | The gap is then a round trip: too short on one machine, and for a slow machine no longer than for a quick one. It is kept for a peer that is overdue |
| Hold each packet until its messages' waits add up to its price | A lone message waits the longest, for nothing |

## Measured

On [the simulated fleets](../simulated-costs.md), one run each; lookup / write, in ms. The old control is that of efa073e. The new runs have mirrors and the one plan too, so the
comparison is of the whole. The constant is the 2 ms above. Gaps could then be 10 ms, which [a starved machine showed to be too long](relays-by-price.md#where-there-is-no-time-to-be-had).

| | Control | p50 | p99, each second | Packets in, an operation |
|---|---|---|---|---|
| `onsale` at 700,000 from 100 clients, 30 slow servers | Old | 37 / 44 | 68 / 77, 63 / 72 | 0.43 |
| | 4 ms | 21 / 24 | 44 / 43, 66 / 74 | 0.19 |
| | **2 ms** | 15 / 18 | 34 / 34, 34 / 35 | 0.22 |
| `drop` at 1.5M on the fleet, the second after the opening's | Old | 16 / 23 | 30 / 39 | 0.24 |
| | 4 ms | 19 / 23 | 40 / 47 | 0.27 |
| | **2 ms** | 14 / 18 | 36 / 43 | 0.31 |

A mirrored read waits for three gaps (the client's, the check's and the reply's) and two round trips. Shorter constants were not tried.

## What went wrong

A server that passes an operation on hears no answer, since that goes straight to the caller. It took the next server for silent, and a lone lookup then waited 10 ms
(`SlowServer.NoticesSlowReads...`). Only requests that the peer itself must answer count now.
