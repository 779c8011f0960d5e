# Fixed times, and waiting, in the price of a mirror

Clients and relays choose by [one rule](../src/walk/policy.cc), whose [prices](../src/walk/prices.cc) are now fixed times, weighted by how little time a process has left.
A millisecond of waiting costs as much as a read at an idle home.
Up to four checks are on their way at once, so no read waits out an earlier one.
A mirror is begun only at a price that has lasted a quarter of a second, or on a range that is new to its holder.
So `browse` and `hotkey` are mirrored, and `onsale` only while its homes are saturated. Commit 44c0591 has [the measured prices](mirrors.md).

## The problem

Each process timed the pieces of a mirror's work, and by those timings mirrors paid on `onsale`. But a client's whole cost for a call rose from 6.7 µs to 10, and each read waited for two checks.
On a fleet at 3M a second, relays' mirrors took the median from 27 ms to 39, and p99 from 89 to 159.

## What was tried

`onsale` at 1.8M, with 8 servers and 7 clients. These are single runs of 3 or 4 s on a busy machine. Each row adds to the one before.

| Prices | Calls mirrored | Lookup p50 / p99, ms |
|---|---|---|
| Fixed times, weighted by work and delay | 24% | 195 / 416 |
| No delay in the weights; a holder is weighted by all its busy time; a change costs 4 µs and not 1 | 5.7% | 3.1 / 54 |
| The first leaf at the lowest price of late; [marks after 10 ms](few-waits.md) | 0.7% | 2.3 / 8.2 |
| `route`, in that last build | 0 | 2.4 / 13 |

Delay was a wrong guess: one stall of a home multiplies its price, and buys many leaves. The 4 µs is no timing. Replaying a change to a leaf in the cache takes 0.25 µs; the figure is a client's whole added cost on `onsale`, divided by its changes.

At first congestion made only a home's reads dearer. On the fleet at 6M, clients behind relays then began to mirror. It now weights all of a home's prices, and a change is charged for each check that carries it.

Near capacity that was not enough. At 1.7M on a quiet machine every server was 90% busy, a quarter of the reads were mirrored, and the median was 5.8 ms against 2.7 under `route`.
So a range with over 1.5 changes for each of a holder's reads is now mirrored only while its home is congested. That run was not repeated afterwards.

`ShiftingMix` shows that a near reader follows a change of mix within a second. With a round trip of 2 ms and an idle home the choice is close, and 4 to 12% of its reads were mirrored.

## Where fetching wins

12 servers, 100 clients, a round trip of 2 ms, for 3 s. These are rates served under overload, and not capacities: none was within 50 ms.

| | `route`, offered 1.5M | `adaptive`, offered 3M | Calls mirrored |
|---|---|---|---|
| `browse` | 1.02M | 3.0M, with p99 of 267 ms | 94% |
| `hotkey` | 1.05M | 2.6M, with p99 of 620 ms | 44% |

With 4 servers and 40 clients, `adaptive` served 2M of each with a p99 of 13 and 10 ms. There `route` failed 1M of `browse`, and served 1M of `hotkey`.

## What is left

**`hotkey` misses the aim of five times `route`.** The likely cause is that its one leaf is always in the cache, so 4 µs overprices its changes. A lower price for all would bring back relays' mirrors on `onsale`.
Leaves are bought one at a time, but savings and feeds belong to a range. So a holder cannot follow only the hottest leaves of a range that is often written.
