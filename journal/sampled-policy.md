# Only a sample of reads is put to the policy while no mirror pays

**Decision.** A holder that has no mirror, and no range that gains by a read, looks at the flat reads of [one turn in eight](../src/walk/ranges.h), and counts each eight times.
In the other turns a client ships its reads unseen, and a relay passes their sections on whole.
The first read or offer that shows a gain ends that, until a quarter of a second has passed with no gain, no savings and no leaf.
On `onsale`, where nothing is mirrored, `adaptive` had cost the servers 7% more than `route`, and now costs 4% more. **The difference is within the noise of those runs.**
[The prices](../src/walk/prices.cc) are unchanged.

## The problem

`adaptive` is the default, and should lose under 5% to `route` anywhere. To learn that a mirror would not pay, a client found each read's range, and so did its relay.
On a fleet at 6.5M calls a second that took 0.047 of the 0.12 cores which a relay spent on passing sections on, while mirrors answered under 1% of the calls.

## The options

| Option | Verdict |
|---|---|
| One read in eight | A relay would still walk every section. The share of reads that have a turn to themselves could not be counted |
| No reads at all, until an offer brings a higher price | A range can come to pay at the same price, when its changes stop |
| **All the reads of one turn in eight** | Chosen. Reads and checks keep their ratio |

## Measured

Three servers, 20 clients, one relay, TLS, and `onsale` at 300,000 a second. Each cell has four runs of 3 s, in turn with the other policy's. The machine was busy, and runs differed by a tenth.

| Mean µs for a call | `route` | `adaptive` |
|---|---|---|
| Servers, before | 4.09 | 4.39 |
| Servers, after | 4.15 | 4.31 |
| A client with its benchmark, before | 2.64 | 2.68 |
| The same, after | 2.94 | 2.89 |

`browse` was wholly mirrored, before and after.

A later series had four servers, 20 clients and one relay, a round trip of 2 ms, and no TLS. Each cell has three runs of 2 s at 300,000 a second, in turn with the other policy's.

| µs for a call | Library, `route` | `adaptive` | Servers, `route` | `adaptive` |
|---|---|---|---|---|
| `onsale` | 1.74, 1.71, 1.80 | 1.87, 1.78, 1.71 | 3.91, 3.86, 3.84 | 4.18, 4.07, 3.89 |
| `uniform` | 1.49, 1.55, 1.99 | 1.82, 2.03, 1.62 | 4.32, 4.40, 4.40 | 4.18, 4.57, 4.08 |
| `browse` | 1.59, 1.64, 1.39 | 1.87, 1.54, 2.22 | 1.68, 1.88, 1.78 | 1.79, 1.81, 2.27 |

In all, `adaptive` cost 4% more on `onsale`, and 1% more on `uniform`. **On `browse` with idle servers it cost 15% more,** most of that in one run. The relay mirrored a fifth of those reads, and p99 rose from 21 ms to 24.
At 2M a second, with 12 clients, it about halved the servers' cost on `browse` (0.62 and 0.65 against 1.28) and on `hotkey` (0.26 and 0.30 against 0.54).

## Where `adaptive` wins

These are single runs from before this change, with six servers, 10M keys and 100 clients, on a noisy machine. Rates are in thousands a second.

| Offered | `route` | `adaptive` |
|---|---|---|
| `browse`, 3,000 | Served 1,622, and calls failed | Served all, with a p99 of 30 ms |
| `hotkey`, 4,000 | Served 1,284 | Served 1,838. Calls failed under both |
| `uniform`, 450 | Servers took 7.4 µs | 7.9 µs |

[Openings](fair-windows.md#openings-on-one-machine) were measured later.
