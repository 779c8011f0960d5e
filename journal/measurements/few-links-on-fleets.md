# Few links, on many machines

The planner's topology works between machines, and with 20 relays and a gap of 5 ms the packets stay near 450,000 to 510,000 a second from 1M to 4.5M.
On two quicker fleets 3M was served with no error. On a slow one 1.5M was nearly within the limit, where 72a7bf6 was overwhelmed, but at 1M that version was quicker.
No run of 65 s met 50 ms, so there is no capacity to quote, and no ratio. 6M is beyond both the relays and the gathered leaders.

## The questions

One machine cannot answer these, because a packet there costs a tenth of what it does between machines, and 400 clients do not fit on its cores.

1. On a quarter of the fleet: do TLS, zones and the planner's topology work between machines, and where does the time go?
2. On the whole: with every call through a relay, and leaders gathered, do the packets stop growing with the rate? Which number of relays and which gap are best?
3. What is the capacity, beside 72a7bf6's and the floor's on the same machines, and what limits it?

All runs had TLS and three zones, and no wrong answer. Each is a single run, of 10 s unless stated. Latencies are lookup / write, in ms. The hosts took 3 to 17% of all cores, and up to 60% of one machine's.

## A quarter, at 2a30b46

Relays and gathered leaders were in, but the old waits and mirrors too. 400,000 a second had a p50 of 20 and a p99 of 59, and 800,000 had 35 and 184. The floor at 800,000 had 17 and 34. 72a7bf6 had errors at both rates.
Servers with almost no work were 25 to 45% busy, and the disk's kernel threads cost as much as the tunnel. Hence longer turns under a gap, and one sync in each.

## The first fleet, at e3947dc

Its round trip was 3 ms. The policy was `route`, unless stated.

| Rate | Topology | p50 | p99 | Packets a second, thousands | Moves a second |
|---|---|---|---|---|---|
| 1.5M | The planner's: 25 relays, 3 ms | 20 / 21 | 49 / 49 | 615 | 7 |
| | 20 relays, 5 ms | 22 / 24 | **41 / 44** | 435 | 4 |
| | 72a7bf6; errors in its warm-up | 21 / 30 | 55 / 68 | | |
| 2M | 72a7bf6; 3,812 errors | 24 / 35 | 90 / 114 | | |
| 3M | The planner's: 30 relays, 3.5 ms | 25 / 27 | 82 / 72 | 690 | 16 |
| | 20 relays, 5 ms | 27 / 29 | 89 / 77 | 480 | 14 |
| | The same under `adaptive`, with the old rule for mirrors | 39 / 36 | 159 / 116 | 450 | 10 |
| | The floor | 20 | 68 | 489 | |
| 4.5M | 20 relays, 5 ms | 32 / 34 | 173 / 106 | 450 | 17 |

The figures for 72a7bf6 lack one client machine of 40. From the quarter we had concluded that relays should be added early. That was wrong: each relay costs every leader a link.
A leader with 12,000 operations a second was 62% busy, and one with 173,000 was 66%, on different machines. Part of that was [a cold read that always went through a thread](../late-seconds.md).

## The second fleet, at f743b37

| Rate | Topology | p50 | p99 | |
|---|---|---|---|---|
| 1.5M, just after the load | The planner's: 20 relays, 5 ms | 29 / 31 | 71 / 70 | 55 moves a second |
| 3M | The same | 26 / 29 | 66 / 64 | 480,000 packets a second |
| 3M, 40 s | The same | 25 / 28 | 62 / 62 | An opening's slowest call took 1.7 s |
| 3M | The floor | 20 | 57 | 494,000 |
| | 20 relays, 8 ms | 32 / 35 | 70 / 70 | 360,000 |
| | 14 relays, 5 ms | 28 / 31 | 74 / 66 | 390,000 |
| 6M | The planner's: 25 relays, 5 ms | 67 / 57 | Timed out / 687 | 1.1% failed. Relays and leaders 88% busy; 72 moves a second |
| | 20 relays, 8 ms | 80 / 66 | Timed out / 1,746 | 2.1% failed |
| `drop` at 1.5M | The planner's | 23 / 25 | 190 / 113 | The opening's slowest call took 1.0 s |

72a7bf6 was not run on this one. Clients spent 15% of their time in maps of strings. We took that for the 21,000 routes, whose index each move dropped. It is now kept up to date; the gain was not measured alone.

## The third fleet, at ef6035b

[The manual](published-figures-of-0.7.0.md#a-fleet) has the main runs. Some of these machines lacked AVX-512, and a relay at 150,000 a second was 84% busy, against 57% on the second fleet.

| Rate | Run | p50 | p99 | |
|---|---|---|---|---|
| 2M | 72a7bf6 | 40 / 59 | Timed out | 4% failed |
| 1M | `--holds --request-ids` | 25 / 34 | 57 / 68 | |
| 700,000 | `uniform` | 32 / 36 | 93 / 103 | Leaders 80% busy at 17,000 a second each, and still gathered |
| 3M | 32 relays, 5 ms | 47 / 46 | 550 / 195 | Leaders 90% busy; 51 moves a second |
| | 32 relays, 8 ms | 47 / 49 | 519 / 213 | 8,458 errors |
| | 24 relays, 8 ms, leaders spread | 52 / 55 | 237 / 135 | Relays 86% busy, and leaders 53% |

The new code's run at 2M, 72a7bf6's `uniform`, and the floor at 2M and 3M gave no results, probably because they missed their common start.

The 55 errors at 1.5M all fell in the first 8 s. One machine was then still installing snapshots after the load. One leader of 12 groups was 98% busy with only 5,000 operations a second, and refused 430 a second.
The choice of leaders counts stolen time, but not a machine that is simply slow.

## One machine, at dd514f3

`busy` for 10 s with no ramp, in turn, three times each, on a host that took much time from the first three runs.

| Rate | 72a7bf6: p50 | Writes' p99 | New: p50 | Writes' p99 |
|---|---|---|---|---|
| 850,000 | 2.0 to 3.3 / 4.5 to 9.5 | 7.7 to 19 | 2.3 to 3.1 / 3.4 to 5.7 | 8.7 to 17 |
| 1.7M | 5.1 to 8.6 / 7.9 to 17 | 18 to 942 | 3.9 to 5.4 / 5.8 to 8.9 | 100 to 911 |
| 2.4M | 12 to 34 / 20 to 66 | Errors in all | 8.3 to 38 / 11 to 88 | 2,455 once; errors twice |

At 1.7M the new code served more than was offered, so it was probably still clearing the backlog of its cold start.

At ef6035b and 1.2M, with a ramp, the new code met the limit in three runs of 10 s out of three, and two of 65 s out of three. 72a7bf6 met it in none.

## What is left

- **Leaders and relays run out together,** while half of the servers only follow, at a fifth of a core. More of either makes more links for the other. Leaders could be spread set by set, and a slow machine's first.
- **Moves multiply near capacity,** from 4 a second to 40 or 80, though no leader has room. Whether they are cause or effect was not traced.
- **A gap of 5 ms is paid at every rate,** on three links. At 1M that loses to going direct.
- **An opening** still takes one to several seconds.
