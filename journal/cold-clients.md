# A cold start of all clients

A client now learns a leaf of the top branch in one pass, and [drops its index of routes](../src/routing/routes.cc) rather than update it for each row.
Each update had moved half of the index, so learning all routes took quadratic time.
For 21,000 routes that was 57 ms, and is 12 (`routing_bench`). Two billion keys have about twice as many, on cores that were two or three times slower.
That was not the cause of the slow start on many machines, which is **open**: the first second there was no better with it.
On one machine, 150 new clients with TLS and no relays yet were within the limit after 1 s.

## The problem

When 400 new clients began at 1.5M a second, the worst p99 of the first five seconds was 2,383, 1,826, 938, 181 and 49 ms. Each client fetched 225 nodes, spread over two seconds, though its calls wanted nearly all of them at once.
Its counts for whole tenths of a second were missing, so its turns were that long. Ten clients share four cores there. With one top leaf, 80 clients on one machine were within the limit after 100 ms.

## Measured

| Lookups between two leaves | Before, ms | After |
|---|---|---|
| 20 | 16 | 6.7 |
| 400 | 57 | 12 |

Our first benchmark had too few lookups for the index to be built at all, and seemed to clear it.

With the change, the fetches still took 1.5 s, and the first half second served a tenth of its calls, as before. That run also began on a cluster that had yet to spread its hot ranges, and took 5 s to come within the limit.
Clients still missed whole tenths of a second. First touches of memory are [very slow on those machines](stalls.md#pages), and a profile of the first second would tell whether it is that.

Blocks of flat keys in place of both the map and the index were designed, and not built. The map is also what group 0 applies its entries with.
