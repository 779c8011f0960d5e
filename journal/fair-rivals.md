# Fair rivals, and two ratios out of reach

[docs/policies.md](../docs/policies.md) has the results, and [fetch-or-ship.md](fetch-or-ship.md) the rules.

The runs here are single ones of 3 to 5 s, on a quiet 32-core AMD EPYC virtual machine: 12 servers on 12 cores, 100 clients on 20,
2 million keys and a round trip of 2 ms. An event opens in each run of `onsale`. They are of throw-away builds with a switch for each
design, just before d110d86 and at ea8d60e. Rates are in thousands a second, and p99 is in ms, of the worst kind of operation.

## Our own placement had weakened the rivals

On the fleet, `route` and `repeat` failed at 750,000 a second where they had served a million before [carriers](carriers.md). A home called
itself crowded whatever its callers' policy. So their hot slices were gathered on a few servers, which then put off lending, to wait for relays that those
clients never use. Now only callers that would relay are counted (d110d86).

| `onsale`: p99 at | 750 | 950 | 1,150 | 1,350 |
|---|---|---|---|---|
| `route`, with carriers | 44 | 100 | 110 | errors |
| `route`, without | 25 | 32 | 42 | 565 |
| `adaptive`, with relays and carriers | 26 | 55 | 170 | errors |

So the earlier 0.99 times `route` was against a rival that we had lamed, and against the sound one `adaptive` **lost**. Two relays and eight
carriers are a poor use of twelve servers. A home's packets are set by its callers and their pace, and it can bear those of a hundred.
Relays now begin at 128 callers, which lies between that loss and [the win with 200](relays.md). Nothing between the two was measured,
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

The choice pays on this workload only where packets are the limit, as with 400 clients on [separate machines](../docs/performance.md).
Relays answering from copies of their own were not built: that would move the reads' work between servers, and not lessen it.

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
[that profile is flat](fetch-or-ship.md#the-cost-of-a-read-from-a-copy). The ratio therefore says how the cores were divided. With the same 12 servers on
4 cores and the clients on 28, `route` failed at 700 with 240,000 errors, and `adaptive` served 5,000 with no error and a p99 of 69.

Those are runs of 3 s. Over 65 s, on another such machine, the two served 1,500 and 3,040.

The second design was worth having, but 10 ms always would be a poor price for an idle client. So a client rests between checks for four times as long as their
answers have lately been delayed, beyond the first millisecond (4ef7bf6). That delay shows both a busy home and a client that waits for its core. On 14 cores of a busy Xeon,
p99 at 3,400, 3,500 and 3,700 fell from 147, 156 and 365 to 60, 21 and 77. At 600 the median stayed at 5 ms.
