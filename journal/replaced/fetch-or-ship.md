# Fetch or ship

**[Mirrors](../mirrors.md) have since replaced these checks, patches and leases, and prices have replaced these thresholds.**

[docs/policies.md](../../docs/policies.md) has the rules and the latest results. This is how they came about.

The first figures are of two kinds, both with a round trip of 2 ms and 2 million keys (`onsale` capacities: 20 million).
**Quiet:** a 32-core virtual machine doing nothing else, 12 servers on 12 cores, 100 clients on 20, p99 within
50 ms. **Busy:** a machine shared with builds and tests, 4 servers; trust its counts, and only large differences
in its times. Every figure is from a single run. Capacities are from one **short search** (steps of 2 s, confirmed for
4 s), so none has seen an event open, and none is a capacity as [benchmarking.md](../../docs/benchmarking.md)
defines it. No run had a wrong answer.

## The problem

The first version checked each leaf by itself, sent a changed leaf whole, and copied only where one caller's
reads were ten times everybody's writes. A check costs the round trip that shipping would, so it can win only by
sharing, and a lease only while writes are rare. But `browse` writes one time in a thousand, so at millions of
operations a second even its leaves change every few milliseconds, and every change must reach every holder.

## The first capacities

Quiet, in thousands of operations a second. At 599fbd1, before shared checks stopped counting as load. A blank was not measured.

| | `fetch` | `ship` | `static` | `repeat` | `route` | `adaptive` |
|---|---|---|---|---|---|---|
| `onsale` | | | 142 | 575 | | 683 |
| `browse` | | | | | 1,527 | 1,851 |
| `hotkey` | | | | | 649 | 7,344 |
| `paper80` | | | 505 | | | 1,092 |

- **`hotkey` is 11 times `route`**, against an aim of 3. One key has one home, and `route` sends it every read.
- **`browse` is 1.2 times `route`, and misses its aim of 3.** Cuts by load spread it for `route` too, and then the clients'
  20 cores are the limit for both: 12.9 µs an operation against 10.6. The servers spend 6.9 against 2.7, so the
  ratio should be larger where clients have cores to spare, but that was not measured.
- **`onsale` is 4.8 times `static` and 1.19 times `repeat`**, against aims of 2 and 1.2. `static`'s short steps reached 203.
- **On `onsale` and `paper80`, `adaptive` is `route`:** it shipped every operation. It cannot reach 1.2 times `route` by choosing,
  since with 100 clients and a fifth of writes a leaf is written 25 times between one client's reads, and both have
  the same cuts and relays.
- **The published gains are over `fetch`,** whose capacity had not yet been measured.

## What each mechanism adds

`browse` at 2 million a second, quiet, before shared checks stopped counting as load. The clients' cores are
nearly full, so the p99 column shows who tipped over, and little more.

| | Server µs | Packets sent | Bytes received | Worst p99, ms |
|---|---|---|---|---|
| `adaptive` | 1.89 | 0.072 | 8 | 17 |
| without leases | 2.02 | 0.082 | 10 | 30 |
| without patches | 2.62 | 0.106 | 138 | 25 |
| without paced checks | 3.59 | 0.177 | 47 | 942 |
| without shared checks | 2.16 | 0.081 | 13 | 332 |
| without those three | 2.82 | 0.109 | 248 | 1,327 |
| `static` | 2.21 | 0.090 | 7 | 21 |
| `repeat` | 2.50 | 0.106 | 46 | 27 |
| `fetch` | 2.48 | 0.082 | 31 | 2,359 |
| `route` | 4.14 | 0.099 | 295 | refused 381,295 calls |

Sharing one check among leaves adds least, because the leaves had been spread a few to a home.
At this rate next to no lease is granted, so the first two rows show only the noise. Leases are for
lower rates. `browse` at 40,000 a second from 20 clients, busy:

| | Read p50, ms | Server µs | Packets sent | Reads under a lease |
|---|---|---|---|---|
| `route` | 2.9 | 12.6 | 0.44 | |
| `adaptive` | 0.6 | 7.0 | 0.10 | 99% |
| without leases | 4.0 | 9.5 | 0.22 | |

So paced checks cost a millisecond where there is little to share, and a lease takes the round trip away
altogether: what is left is the benchmark's own batching.

## Choices

- **A check names its leaves by key, and the home keeps nothing about who holds what.** The other design was a
  feed of all changes since a point in the log: smaller requests, but a cost on every write, and a cursor to
  carry through moves and fail-overs. It was not built.
- **Patches come from comparing two versions**, which the home merely keeps alive, so writes pay nothing, and loads
  and merges need no special case. A patch carries the result's checksum, so a bug in it cannot give a wrong answer.
- **Identical lookups are not combined.** A hot key is a hot leaf: its reads share a check, and all its writes
  since the last come as one row. That gives `hotkey` its figure with no further mechanism.
- **Leases only from homes with under 100 writes a second.** This is reasoned, and was not tuned: around there a
  holder would send more messages for recalls than for paced checks, and each write waits for the slowest holder.
  The thresholds in `walk/policy.h` are likewise from counting messages.
- **The rivals have all of this too.** On `onsale` at 60,000 a second from 20 clients (busy), patches cut what `static`
  receives from 2,112 bytes an operation to 723. So on `browse` it and `repeat` are close to `adaptive`. What
  `adaptive` adds is knowing when not to copy.

**Which REPEAT.** Both readings are in 624bfb2. With 100 clients, a second read *by anybody* comes so soon that it is
`static` again. A second read *by the same caller* was kept. Bytes received and client µs for each operation, busy:

| | By anybody | By the same caller | `static` | `route` |
|---|---|---|---|---|
| `onsale`, 100,000 a second | 1,738, 51 | 458, 38 | 1,720, 51 | 247, 36 |
| `paper80` | 989, 41 | 238, 36 | 914, 42 | 34, 33 |
| `paper50` | 847, 43 | 73, 36 | 889, 45 | 34, 36 |
| `browse`, 40,000 a second, 20 clients | 7, 20 | 51, 17 | 5, 18 | 294, 26 |

**Following a shift.** In the simulator (`shift_test.cc`: 8 clients, 8,000 calls a second), reads go back to being shipped
within 0.3 s of writes rising to a fifth, and back to copies within 0.4 s of their end. Over both phases of `shift`
at 150,000 a second (busy), `adaptive` shipped 50.4% of operations and fetched a leaf for 0.12%.
On `append` and `uniform` it fetched for at most 0.01%.

## The cost of a read from a copy

The clients were `browse`'s limit. At 1.5 million a second a read cost 3.6 µs with one client to a core and 7.9 with five, and the profile's top lines were
the first touches of things that had waited a round trip: the continuation, the table of calls, the call. So c11c826 keeps
less. A waiting read is its call's number and no continuation; calls are found by index; a caller on the client's own thread posts
no task. Client µs for each operation, `static` at 3 million a second, no cuts, four rounds in turn, busy:

| | |
|---|---|
| Before (552af95) | 5.03, 5.71, 5.78, 5.06 |
| No continuation | 4.87, 5.11, 4.93, 5.08 |
| And the other two | 4.64, 5.25, 4.79, 4.72 |
| And prefetching a check's reads | 4.77, 5.12, 4.69, 4.42 |

That is a tenth. Prefetching was within the noise, and went in a553453. What is left is flat: the kernel 16%, the allocator 11%,
the benchmark's drawing and checking about 15%, making a scan's rows about 8%. Handing rows to a callback without copying them might
save another tenth, for `route` too, and was not built.

**The start mattered too.** A search's steps begin from idle. A client's average of its own reads began at zero, so
it shipped until that had caught up, and a home that is sent millions a second has its range spread, after which every check costs several
packets. Now a young history is divided by its own age. With that, and with searches that warm up fully after a failed step, short steps went from 1.9 million
a second to 4.4; we did not separate the causes.

**Searches were at the mercy of one hiccup.** One found 6,000 a second for `fetch` and the next 18,000, and one for `static` took nine minutes, mostly in
runs that had already failed. Now a near miss is tried again, and a failed trial ends early.

## Copying a leaf that is often written

On `shift`, `adaptive` had 0.40 of `repeat`'s capacity. With a fifth of writes, homes advised against copies, but at such rates many of a client's reads
share each check, and a whole leaf costs only about three shipped reads.

| | |
|---|---|
| Advise on any leaf with 10,000 reads a second, and copy from 400 a second (fc8f798) | p99 in the writing phase at 1.5 million a second fell from 1,600 ms to about 30 (busy, twice). But 400 is right only for a round trip of 5 ms, and the advice went to every reader of a hot leaf |
| **Advise a caller whose reads of a leaf arrive together, and let it count its reads in one round trip** (ea8d60e) | Needs no rate that depends on the network. Homes behind relays do not, since there a check is a packet of its own |

How many reads must share a check? The worst p99 in ms of single quiet runs of 4 s, in which the writes begin after the first:

| Thousands a second | `route` | `static` | `repeat` | From 4 reads | From 2 | From 1 |
|---|---|---|---|---|---|---|
| 1,200 | 623 at 1,300 | 95 | 105 | 78 | 160 | 236 |
| 1,600 | | 92 | 377 | 114 | 117 | 287 |
| 2,000 | | 369 | 1,835, and errors | 492 | 221 | 348 |

That is mostly the noise of spreading the range as the writes begin. [On `onsale`](../fair-rivals.md) 4 did best, so 4 it is.

**Advice cost `append` a tenth of its clients' time.** A leaf just behind the edge is read and no longer written, so its home advised on it, for the few
milliseconds until nobody wanted it. A leaf must now have been warm for 50 ms, unless it is hot (91e4eea). Bytes received for an operation fell
from 207 to `route`'s 188, and client µs from 17.8 against `route`'s 16.0 to the same as `route`'s (busy).

## Smaller things

- **The root's home goes by its copies** (cfc03d5). Visits to the root fell from 0.5% and more to under 0.001% for `route` on `browse`, and to 0.004% on `onsale` (busy, twice each).
- **Packing ascending keys in mid-branch** was not built. Every replica must split alike, so a new rule needs a flag in the group's charter.

## What went wrong

- **Copies flapped.** A home cannot see reads made under its leases, took their leaves for cold, and withdrew its advice.
  And a holder asks just after a write, when the rate of writes looks highest. Now checks report those reads, and one
  write is discounted. The test of `shift` found it: 36 leaves fetched again in a quiet second.
- **A cold client with a backlog asked for a leaf with every read**, since reads with no copy cannot tell that they want the
  same one. Now 32 may ask at once, and the rest are shipped.
- **Cuts by load worked against checks.** They spread `browse` over many homes, and then each client sent a check to each.
  Shared checks no longer count as load, which took packets from 0.09 and 0.11 an operation to 0.07 and 0.06 (busy, 1 million
  a second, two runs each). The range is still spread somewhat, probably while cold clients ship, and its writes keep it so.
- **A wrong guess:** that a read from a copy could be made nearly free. Rows now go from the leaf straight into the
  result, and timers are sorted only when nearly due. That took the client from about 3.3 µs to 3.0 (busy, 10 clients).
  The profile is flat: no function had much over 5%, and allocation, mostly a scan's two strings a row, had about 15%.
- **A story that could not fail.** Ten lease rules were broken in turn, to see a story fail for each. With leases outlasting
  the home's own, none did: the writer was so patient that it outwaited them. It is impatient now.
