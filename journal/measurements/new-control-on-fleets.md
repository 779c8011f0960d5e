# The new control on real fleets

**The signal, the window, mirrors and the one plan are not yet better than what they replaced. On real machines their openings are worse.**
On one fleet at 1.5M, `onsale` had a median of 17 ms against 72a7bf6's 27, but the slowest call of a `drop` took 2.1 s against 0.5. No answer was wrong.
The largest known cause is that clients spread over 40 to 50 relays, and most of those read too little for a mirror to pay.
Three other rules for choosing a relay did not change that, so none was kept.
The simulator had shown none of this. Judge the next design on real machines first.

## The runs

Three fleets of 100 machines with 4 cores, 2 billion keys and TLS. All were slow: their floors were 58, 39 and 46 ms, against 22 to 24 in
[the published runs](figures-of-0.2.0-on-a-fleet.md). So no code could be expected to meet the limit of 50 ms on the first, and barely on the others. Each row is one run, with 5 s of warm-up from cold clients.
Latencies are lookup / write, in ms, and "settled" is the writes' p99 in the seconds away from a start or an opening. The summaries are in [results/fleet-new-control.jsonl](../../docs/results/fleet-new-control.jsonl).

| Floor | Code | Workload at 1.5M | Seconds | p50 | Settled | Slowest call at an opening | Errors |
|---|---|---|---|---|---|---|---|
| 58 | ffc991a | `onsale` | 14 | 26 / 37 | 74 to 120 | 653 | 112 |
| | ffc991a | `drop` | 24 | 20 / 29 | 38 to 56 | 1,202 | 0 |
| | ffc991a, `route` | `onsale` | 10 | 26 / 38 | 82 to 118 | | 2,949 |
| | ffc991a | `onsale` | 10 | 30 / 43 | 89 to 108 | | 2,135 |
| 39 | 72a7bf6 | `onsale` | 24 | 27 / 39 | 72 to 105 | Timed out | 98,762 |
| | 13f61e1, relative prices | `onsale` | 24 | 17 / 24 | 52 to 71 | 736 | 1,779 |
| | 72a7bf6 | `drop` | 28 | 16 / 23 | 32 to 53, and two over 100 | **544** | 0 |
| | 13f61e1, relative prices | `drop` | 28 | 15 / 21 | 27 to 52, and two of 210 | **2,104** | 0 |
| 46 | A draft of [quicker openings](../replaced/openings-before-relays.md) | `drop` | 14 | 30 / 42 | 28 to 52 | 3,279 | 0 |
| | That, with a pool | `drop` | 14 | 19 / 26 | 30 to 61 | 1,129 | 0 |
| | The pool, without the draft's count of callers | `drop` | 14 | 17 / 24 | 32 to 56 | 1,630 | 0 |
| | The draft | `onsale` | 8 | 27 / 38 | 77 to 111 | | 1,957 |
| | That, with a pool | `onsale` | 8 | 32 / 46 | 83 to 122 | | 65 |

The order matters. The old code's `onsale`, and the first `drop` on the first and third fleets, were each the first run after a load, so they had cold servers as well as cold clients.
`drop`'s openings came every 9 to 12 s, not every 30. On the first fleet `uniform` at 900,000 collapsed, with 15,027 errors and 0.36 retries for each call; the old code was not tried there.

On 25 machines of 2 cores, with 100 clients, 72a7bf6 refused calls at only 300,000 of either workload, and its `drop` at that rate had an opening of 1.2 s. The new code was not run there.

## What the counters showed

- **Every server is about half busy, whatever it carries.** On the first fleet a server with only 1,250 cold operations a second was busy for 0.54 of its time. One relay passed on 133,000 a second
  at 0.59, and another 8,700 at 0.63. A thin packet wakes the tunnel, and a busy machine's tunnel is awake already, which would explain it. So `busy`, from which [the price](../signal.md) follows, hardly tells
  a full server from an empty one. [An earlier entry](../replaced/how-many-carriers.md) had found the same, and the new rule lost that lesson.
- **Relays' mirrors answered 2 to 3% of `onsale`** on the first two fleets, against 69% in the simulator. With so many relays that is the right choice: one real home served 165,000 reads and 41,000 writes a second at 0.59.
- **Light clients mirror when they should not.** On the first two fleets they replayed 0.2 to 4 changes for each operation, to answer 6% of their operations at most. On the third it was 8 to 9.5, for 13 to 15%.
  Two [faults in the prices](outside-check-3.md) were mended after the second fleet, and the third ran a draft that mirrored on the first offer, which was dropped. So this needs measuring again.
- **A cold start at the full rate takes six or seven seconds,** with refusals. The old code took longer still.
- **`drop` costs the servers more than before:** 52 µs and 0.69 packets an operation, against 36 and 0.38. Relays took the same share of the operations, but clients sent 0.30 packets for each, against 0.19.
- **`adaptive` did no better than `route`,** in the one pair of runs that compared them.

## Other rules for choosing a relay

No commit holds these. The first three rows are runs of 7 s on the second fleet, which lacked one of the 40 client machines, and so the audit.

| Rule | Relays | Clients' packets an operation | Settled p99 of writes |
|---|---|---|---|
| [As it is](../replaced/relays-by-price.md): fill those under a price of 4, and leave one over 12 | 45 | 0.21 | 49 to 57 |
| Relative prices: both bounds rise with the price of an ordinary server | 42 | 0.16 | 38 to 56, and one of 210 |
| A fifth of the time spent on packets counts, and clients do not mirror | 42 | 0.13 | 45 to 64 |
| A pool: the first 16 servers, and more while their mean `work` is over 0.2 (third fleet) | 37 to 53 | 0.15 | 83 to 122, against 77 to 111 without |

## Wrong guesses

**That the bounds on the price scattered the clients.** Moving them changed the count by three. What does scatter them is not known. The suspects are the rule that leaves a stalled relay, which fires
for everybody in a cold start, and the rule that avoids hot homes' machines, which each client judges from its own small sample. Counting a client's reasons for each change of relay would settle it.

**That `work` would size a pool.** The pool grew as large as before. Either a server's cold traffic already makes a `work` of 0.2 on such machines, or clients stayed outside the pool; the signal was not recorded.

**That a simulator fitted to the old control would predict the new.** It charges every packet alike, so a server's busy time there is in proportion to its packets, and the price tells the truth.
