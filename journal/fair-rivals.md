# Fair rivals, and two ratios out of reach

[docs/policies.md](../docs/policies.md) has the results, and [fetch-or-ship.md](replaced/fetch-or-ship.md) the rules.

The runs here are single ones of 3 to 5 s, on a quiet 32-core AMD EPYC virtual machine: 12 servers on 12 cores, 100 clients on 20,
2 million keys and a round trip of 2 ms. An event opens in each run of `onsale`. They are of throw-away builds with a switch for each
design, just before d110d86 and at ea8d60e. Rates are in thousands a second, and p99 is in ms, of the worst kind of operation.

## Our own placement had weakened the rivals

On the fleet, `route` and `repeat` failed at 750,000 a second where they had served a million before [carriers](replaced/carriers.md). A home called
itself crowded whatever its callers' policy. So their hot slices were gathered on a few servers, which then put off lending, to wait for relays that those
clients never use. Now only callers that would relay are counted (d110d86).

| `onsale`: p99 at | 750 | 950 | 1,150 | 1,350 |
|---|---|---|---|---|
| `route`, with carriers | 44 | 100 | 110 | errors |
| `route`, without | 25 | 32 | 42 | 565 |
| `adaptive`, with relays and carriers | 26 | 55 | 170 | errors |

So the earlier 0.99 times `route` was against a rival that we had lamed, and against the sound one `adaptive` **lost**. Two relays and eight
carriers are a poor use of twelve servers. A home's packets are set by its callers and their pace, and it can bear those of a hundred.
Relays now begin at 128 callers, which lies between that loss and [the win with 200](replaced/relays.md). Nothing between the two was measured,
and where packets cost more than on loopback the best figure will be lower: `--relay-callers` sets it.

**The benchmark was unfair too.** A run began at its full rate from idle, with the hot range on one server. `route` then failed on `browse` in its
first seconds at rates that it could have kept up, and was confirmed at 656,000 where its steps had reached 1,490,000. Comparisons now raise the rate through
the warm-up (07ca916).

## `onsale`: why not 1.2 times `route`

At 1,150,000 a second:

| Design | Shipped | Servers' packets in | Server µs | Client µs | p99 |
|---|---|---|---|---|---|
| `route` | all | 0.31 | 10.2 | 16.3 | 41 |
| **Copy a leaf from 4 reads a check** | 97% | 0.31 | 10.2 | 16.6 | 37 |
| From 2 | 92% | 0.32 | 10.2 | 16.9 | 51 |
| From 1 | 85% | 0.32 | 10.3 | 17.1 | 93 |
| Relays and carriers | all | 0.12 | 9.7 | 12.7 | 170 |
| No carriers, and at least 4 relays | 97% | 0.12 | 9.8 | 12.7 | 332 |
| The same with 8 | 95% | 0.13 | 10.0 | 14.7 | errors |
| The same, every server relaying | 99% | 0.11 | 9.7 | 12.2 | 315 |

The servers' twelve cores are full, and no choice of move takes more than 6% off them. A profile of `route`'s servers (on a Xeon, 82%
busy) says why. Of their working time, applying writes on three replicas is 28%, taking operations and answering reads 22%, and the
whole kernel, with the disk's share, 22%. No policy touches the first. Relays take two thirds of the packets from the last, but
parse and write each operation twice more. And a hot leaf is written about 25 times between one client's reads, so a copy always comes whole, at
the price of the three shipped reads that it replaces.

The choice pays on this workload only where packets are the limit, as with 400 clients on [separate machines](measurements/figures-of-0.2.0-on-a-fleet.md).
Relays answering from copies of their own were not built for this: with a hundred clients that would move the reads' work between servers, and not lessen it.

### More clients

From here on, **shared** is 20 cores of a Xeon whose other 12 ran builds and tests, with 2 million keys, and the cores are given as servers' + clients'. Single runs, just before 1a8bc06:

| Clients | Cores | `route` | `adaptive` | Packets an operation |
|---|---|---|---|---|
| 200 | 12 + 8 | 837 | 1,101 | 0.54 and 0.07 |
| 400 | 12 + 8 | 637 | 955 | 0.69 and 0.13 |
| 400 | 6 + 14 | p99 of 67 at 300, and 79 at 450 | 56 and **397** | 0.85 and 0.34 |

The first two are short searches. Relays win them by sparing the clients' cores as well as the servers'. They lose the third, where a relay has half a core.
[The confirmations](replaced/policies-earlier.md#confirmed-for-65-s), on 20 million keys, came to only 249 and 311. The clients' profile was flat, and we do not know why they were so much slower.

## `browse`: why not 3 times `route`

`route` served 1,800 and not 2,200, so the aim is about 5,500. The clients' twenty cores would then have 3.6 µs for an operation.

| Design | Rate | Server µs | Client µs | p99 |
|---|---|---|---|---|
| `route` | 1,800 | 5.8 | 10.9 | 38 |
| A check each round trip | 3,600 | 1.4 | 5.6 | 467 |
| | 4,400 | 0.8 | 4.5 | 1,114 |
| A check each 10 ms | 4,400 | 0.6 | 4.2 | 32 |
| | 5,200 | 0.3 | 3.7 | 236 |
| *Copies trusted for 200 ms, with no recall* | 5,200 | 0.5 | 3.7 | 1,229 |

The last row is no design, since it gives stale answers, and the audit caught three. It is the bound: **with coherence all but free, these
clients still cannot do 5,200.** What is left is making the call, copying its rows out, and the benchmark's own drawing and checking, and
[that profile is flat](replaced/fetch-or-ship.md#the-cost-of-a-read-from-a-copy). The ratio therefore says how the cores were divided. With the same 12 servers on
4 cores and the clients on 28, `route` failed at 700 with 240,000 errors, and `adaptive` served 5,000 with no error and a p99 of 69.

Those are runs of 3 s. Over 65 s, on another such machine, the two served 1,500 and 3,040.

The second design was worth having, but 10 ms always would be a poor price for an idle client. So a client rests between checks for four times as long as their
answers have lately been delayed, beyond the first millisecond (4ef7bf6). That delay shows both a busy home and a client that waits for its core. On 14 cores of a busy Xeon,
p99 at 3,400, 3,500 and 3,700 fell from 147, 156 and 365 to 60, 21 and 77. At 600 the median stayed at 5 ms.

**A cheaper read was tried again,** on throw-away builds of 1a8bc06 (shared). Making a scan's rows is 13% of a client's time, reading the clock 5%, and the benchmark's drawing and checking 13%. Drawing from a
table instead of bisecting, and two ways of making rows with fewer calls, all came within the noise: 4.5 to 5.8 µs and 4.8 to 5.2, against 4.5 to 5.9. None was kept.

**Nor does another division of the cores give an honest 3.** On 4 + 16 (d89ed91, 20 million keys), short searches gave `adaptive` 2,229, and `route` 94 with a best step of 376. But a server that waits for
its core takes itself for busy, and spreads the range until packets fill all four: `route` did that at only 200. That is a lamed rival again. On 6 + 14, `route` served 1,200 and `adaptive` failed 2,500.
A fair test needs twelve cores for the servers and forty or more for the clients.

## Does a cluster stay bad after an overload?

One search of `route` on `browse` failed at 1,500 and then at every rate down to 600, and it kept only the number of its errors. It now keeps their words (033a37a). The search has not failed so again on a quiet machine.
Five surges far beyond capacity, of 5 to 7 s (shared, 6 + 14), were each over within 4 s of their end. But two things do outlast an overload.

**The workload hardens.** `browse` and `shift` begin with 2,000 keys held and toggle them, so half are soon gone and a scan crosses more leaves. We take that for the reason why, with no move at all, the scans carried on to another home rose from 35 to 40% in 15 s.

**Saturated servers went on dividing leaves,** once a second, for any taker with a fifth less work. The pieces stay apart while they are warm, and some came down to a single row. Each costs a scan another trip.
`repeat` in `shift`'s phase of writes, on one cluster for each row (shared, 6 + 14, throw-away builds just before d89ed91). The worst p99, and in brackets the share of operations that were carried on:

| A leaf is divided for a taker with | 500 | 1,200 | 1,200 again | 500 again |
|---|---|---|---|---|
| A fifth less work | 33 (5.7%) | 47 | 56 | 38 (10.4%) |
| **Under half** (d89ed91) | 43 (3.4%) | 1,585 errors | 32 | 20 (4.5%) |
| Under a third | 47 (2.4%) | 139 | 270 | 24 (2.4%) |
| Never | 71 (2.4%) | 121,000 errors | 128,000 errors | 34 (2.5%) |

So dividing is needed, and must stop. The rule that was kept took longer to cope with the first 1,200, and then stayed put. These are single runs, and three of `route` on `browse` at 1,700 did not agree: it had 17,000 errors
under the old rule, 1,550,000 with a factor of 2.5, and 620,000 with no dividing. The old rule may be why `repeat` on `shift` fell from 900 to 360 in one quiet search. It does not explain errors at 600.
**Pieces are still not joined again until they cool.** Two more searches slid a long way, with no error, and were not examined: `adaptive` on `uniform` from 576 to 317 (quiet), and on `append` from 210 to 116 (shared).

## `shift`: copying lost to `route`

A leaf that is often written is copied once four of a caller's reads share a check, which [paid](replaced/fetch-or-ship.md#copying-a-leaf-that-is-often-written) where the servers were the limit.
On 12 + 8 the clients are, and `adaptive` had 0.51 of `route`'s capacity. In the phase of writes at 1,100, twice each (shared, d89ed91):

| | Shipped | Server µs | Scans' p50 | Scans' p99 |
|---|---|---|---|---|
| `route` | all | 8.2, 7.9 | 9, 8 | 41, 35 |
| `adaptive` | 33%, 36% | 6.9, 7.0 | 19, 14 | 59, 58 |

A client that waits for its core sees long round trips, so more of its reads share a check, so it copies more. But a checked read waits for up to two round trips, and a scan for that at each home.
So a rule was built that counts only the quickest round trip and the pace that servers ask for (7891d77, removed in c1fea01). `shift` for 22 s on the shared machine, in turn; the scans' and writes' p99 in ms:

| Cores for servers + clients, and rate | The whole round trip | Only the servers' part | `route` |
|---|---|---|---|
| 12 + 8, at 900 | 35 / 41, 38 / 49, 33 / 38 | 38 / 54, 19 / 24, 31 / 34 | 22 / 33 |
| 6 + 14, at 700 | 41 / 124, 87 / 557 | 30 / 60, 154 / 512 with 4,890 errors | |

It was better in three pairs of five, by less than the runs differ, so it was not kept. These runs also put the loss in doubt: the old rule met every limit at 900 in one of three, with a p99 under 50 in all, where its one search had ended at 0.51 of `route`.

The same dependence is why the first change to shipping is slow to settle: round trips shorten as the range is spread. At 700, the share shipped was 46, 60 and 64% in the first three tenths of a second, and 79% in the end.
At 1,100 it stood near 30% for 1.7 s, and then rose to 43%.
