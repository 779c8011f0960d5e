# The tail and the bad seconds, on many machines

The tail on shared hosts is not made of long stalls, as we had believed. It comes from the two or three relays or homes whose machines are slow just then, and from busy servers that share a machine.
So [clients leave slow relays](../slow-relays.md), and [leaders leave busy neighbours](../gathered-leaders.md#a-neighbour-counts-twice).
A dead relay, a dead home and a dark zone cost no error at 1.5M. A cold start and an opening are the worst seconds.

All runs had 100 machines, TLS and three zones, and no wrong answer. Latencies are in ms. "A second's p99" is that of its worst kind of call.

## The questions

One machine has no host that takes its cores, no zones, and no room for 400 clients.

1. What do a cold start, a dead relay, a dead home's machine and a dark zone cost at 1.5M? Nobody had measured them with relays.
2. How long and how frequent are the stalls that set the p99?
3. Do fewer relays with a shorter gap, for the same number of packets, lower the tail?
4. Where does a slow call wait, and which changes to turns, gaps and threads help?
5. What does the release carry, beside 72a7bf6 and the floor?

## The first fleet: faults, with 0.6.0

The floor at 1.5M had a p50 of 19 and a p99 of 44. One run of 128 s at 1.5M had all the faults, and no error. Its usual second had a p99 of 55.

| Event | The p99 of that second and the next |
|---|---|
| All clients start at once. Relays were chosen, and the hot keys spread | 2,383, 1,826, 938, 181, 49 |
| Both servers on a relay's machine are killed | At most 87 |
| The same on the busiest home's | 386, 300, 49 |
| A zone is cut off, and then loses its power | 1,358, 995, 226, 54 |
| Four openings, the second after | 343; 83; 61; 113. The slowest call took 1.3 s |

The zone's return was not measured: our script lost its own path in the power cut.

| Relays, gap | 1.5M: p50, p99 | 3M |
|---|---|---|
| 20, 5 ms | 24, 52 | 26, 67 |
| 16, 4 ms | | 26, 69 |
| 12, 3 ms | 22, 56 | 35, 833, and 1,480 errors |

A thread on each of the 400 cores slept for 2 ms at a time, for 10 s at 1.5M. It woke 5 to 10 ms late 1,114 times, 10 to 20 late 172 times, and later than that **five** times.
Yet the hosts took 25 cores. So they take their time in very many short delays.

## The second fleet: traced calls

This one was noisier: its floor at 2M had 21 and 54. Commit c8b1e82 traced one call in 2,048 through every process. These are reads at 2M, in two runs with nothing switched.

| Stage | Median | Mean among the slowest 3% |
|---|---|---|
| Client to relay | 3.8, 3.5 | 16.5, 10.8 |
| The relay's gap | 2.4, 2.1 | 6.7, 4.2 |
| Relay to home | 3.8, 3.1 | 10.2, 6.9 |
| The home confirms the read | 6.3, 4.4 | 11.5, 8.3 |
| Home to relay | 3.8, 3.4 | 14.7, 9.7 |
| The relay's gap | 2.2, 2.0 | 6.2, 4.3 |
| Relay to client | 2.7, 2.4 | 11.3, 9.4 |

A slow call is slow at every stage that touches one machine. In nine runs the three worst relays had 39 to 88% of the slowest calls.

| Switch, for one run of 10 s each, in this order | p50 | p99 |
|---|---|---|
| None | 31 | 87 |
| Servers yield in a loop between turns, and do not sleep | 26 | 69 |
| Turns of 0.5 ms, and not 1.7. A third more packets from servers | 29 | 116 |
| Both | 28 | 72 |
| Slow clients do not stretch their gap | 30 | 80 |
| That, and half a gap for answers to clients | 29 | 87 |
| A process of the lowest priority keeps every core awake | 40 | 103 |
| None | 26 | 74 |
| A gap of 3 ms | 27 | 76 |

The two runs with nothing switched differ as much as the others do, so this method tells little. We had expected awake cores to help most, and they were worst. At 4M, 1.3% of calls timed out.

## The third fleet: switches within one run

Commit f100ff9 is d19af22 with switches, which changed every 3 s, or 6 for the shares. The floor at 2.5M had 19 and 43. Each figure is the median of 14 to 21 seconds' p99.

| | 2.5M | 4.5M |
|---|---|---|
| Nothing switched | 58.5 | 152 |
| No [thread for sending](../sending-thread.md) | 55.5 | 225 |
| A link that has heard nothing waits half a gap more | 57 | |
| Servers yield between turns | 55 | |
| Those last two together | | 99 |
| In another run: [shares by wait](../slow-relays.md), against even shares | 64.5 against 75.5 | |

There was no error at either rate. The differences at 2.5M in the first four rows are within the noise.

| Also at d19af22 | |
|---|---|
| The first traffic after the load: 1.5M at once, with no relays yet and four cold events | **30,449 calls timed out.** 2,763, 2,643, 4,000, 1,551, 422, and about 100 after nine seconds. 179 moves a second |
| `drop` at 1.5M, one opening | The slowest call took 722 ms. Then 233, 67, 52, 44 |
| `onsale`'s openings, at 2.5M and 4.5M | The slowest call took 1.0 to 1.6 s |
| A mark every 2 s at 1.5M, over 481 groups | p99 46 for lookups and 49 for writes. No second stood out |
| Leaders that were taken for stalled, with no fault | 294 times in 340 s |

## The fourth fleet: ea836b2

[The manual](published-figures-of-0.7.0.md#a-fleet) has its runs, all of which are listed there. They ran in the order: cold start, 1.5M, 3M, the floors, 2M, 4.5M, `drop`, the zone, 6M, and then 72a7bf6, after a warm-up.
Since the third fleet there were links that take turns, spinning, later takeovers, fewer moves, and leaders that leave their neighbours. Their own shares are not known, and the machines were others.

- Leaders were taken for stalled 7 times in six minutes, against 294. The directory changed 55 times in five, against about 120.
- 2M was no quicker than 3M. The hosts took half as much again during it, so the noise outweighs the rate there.
- At 6M relays were 68% busy and leaders 59%, on average. What set its p99 was not traced.
- We spent too little of the time on 72a7bf6. It had been overwhelmed at 1.5M on a slow fleet, but here it nearly met the limit, and was not tried higher.

The fleet figures of 0.6.0, on slower machines, were a p99 of 60 / 62 at 1M, 55 / 58 with 55 errors at 1.5M, and 468 / 233 with 0.3% failed at 3M. There 72a7bf6 had 42 / 53 at 1M and 1,081 / 1,147 at 1.5M, and the floor 43.

## One machine: 0.6.0 against 9969007

Three runs each of 7 s, in turn, after a ramp of 4 s. Each cell has the worst kind's p99.

| | 0.6.0 | New |
|---|---|---|
| `onsale`, 20 clients, 1.7M | 369, 1,104, 1,120 | 181, 123, 41 |
| `hotkey`, 100 clients, 1.5M | 16, 16, 16 | 16, 25, 16 |
| `append`, 100 clients, 250,000 | 871; 30,611 errors; 584 | 107,039 errors; 1,598; 11,256 errors |

`append` is beyond the capacity of both, and the new code does worse there. That was not traced.

## One machine: the figures of 0.6.0

Three runs each of ef6035b and 72a7bf6, in turn: `busy` for 65 s, and the others for 10. Latencies are for lookups / writes.

| Row | Version | p50 | Writes' p99 | Runs within the limit |
|---|---|---|---|---|
| `idle` | 72a7bf6 | 0.30 to 0.38 / 1.0 to 1.3 | 2.0 to 2.3 | 3 |
| | 0.6.0 | 0.37 / 0.93 to 0.99 | 2.0 to 2.1 | 3 |
| `busy --rate 1200000 --ramp --warmup 5`: 20 clients, limit 10 ms | 72a7bf6 | 3.3 to 3.5 / 5.9 to 6.1 | 11.1 to 12.2 | 0 |
| | 0.6.0 | 2.3 to 2.4 / 3.3 to 3.4 | 7.4 to 8.0 | 2 |
| `many-clients`: 200 clients 2 ms away, 500,000 a second, limit 50 ms | 72a7bf6 | 9.7 to 14 / 15 to 25 | 23 to 62 | 2 |
| | 0.6.0 | 14 to 16 / 16 to 18 | 27 to 29 | 3 |

At 1.2M this release spends a fifth more of the servers' CPU, 9.4 µs a call against 7.8.
With 200 clients, relays add about 5 ms to a lookup. They cut a call's CPU from 30 to 17 µs in the client, and from 20 to 12 in the servers.

## A core for each client, taken back

9cb184a let `scripts/measure` put a client on a core that takes interrupts, so that none shared a core. At 1.2M, ea836b2 then had p99s of 63, 3,111 and 13 ms, and 72a7bf6 had 10, 13 and 19.
All kinds of call had the same p99 in the first two, which suggests one client that fell behind. With the former script the same programs had 7.4, 7.7 and 8.1, so the change was reverted.
Why 72a7bf6's clients bore it was not traced. The runs at 1.7M above had that placement too.

We guessed that a call's cost in the client grows with its backlog. Two trials did not bear that out. Each had nine servers and six clients, and ran once on a machine that was also building.

| One client is | | 3093864 | 72a7bf6 |
|---|---|---|---|
| Stopped for 300 ms, at 600,000 | Lookups' p99 | 113 | 93 |
| | All clients' CPU for a call, µs | 4.8 | 5.0 |
| Stopped for 100 ms, and loses about a third of its core, at 700,000 | Lookups' p99 | 105 | 389 |
| | All clients' CPU for a call, µs | 5.2 | 5.5 |

In the first, both caught up in about a second, and neither windows nor timers stood out in our client's profile. A client serves about 200,000 calls a second on a whole core, so one that loses half of it has little to catch up with.
The placement on the interrupts' core was not itself run again.
