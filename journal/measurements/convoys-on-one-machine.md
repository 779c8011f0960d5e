# Convoys beside gaps, on one machine

**Relayed calls still travel by gaps.** Convoys were built at both ends, and are not adopted until a fleet has compared them.
On one machine, at rates that were borne, they cost servers about a tenth to a quarter less CPU than gaps, and clients usually a quarter to a half less, with half the packets.
But they bore no higher rate than a gap of 8 ms, since their median passes 50 ms as soon.
Three stories of latency under faults fail with them. Grants by the homes are not built.
The same runs showed that [bursts passed for a clogged link](../bugs/a-busy-link-looks-clogged.md#bursts), which is fixed, and that a longer gap is the cheap way to larger batches.

## The problem

With [flat calls](../flat-calls.md) a client's packet held about 30 calls, and packets, turns and syncs took much of the servers' time.
In a *convoy*, a relay's packet of answers invites each client to send its next calls, and says how many. The relay sends those on when most clients have replied, and answers when most calls have been answered.
So a call waits once, and a slower cluster makes larger batches by itself.

## Method

Six servers on a core each, 10 million keys, TLS, a round trip of 2 ms, 100 clients on 25 other cores, and `onsale`. Three relays led nothing.
One build ran either way, by a switch, on a machine that did nothing else. Each figure is one run of 4 s after a ramp of 3 s, so the tails say little.
Latencies are in ms, of the slowest kind of call. CPU is in µs for a call, and packets are those that servers sent for a call.

## The first version

It waited for 95% of the clients for at most 10 ms, and for 95% of the answers for at most 20 ms. Links still refused bursts, which hurt the larger batches most.

| At 600,000 a second | p50 / p99 | Client | Servers | Packets |
|---|---|---|---|---|
| A gap of 3.5 ms | 22 / 38; 24 / 37 | 7.5; 7.8 | 7.5; 8.1 | 0.050 |
| 5 ms | 26 / 59; 27 / 46 | 6.4; 6.2 | 6.7; 6.9 | 0.040 |
| 7 ms | 31 / 45 | 5.6 | 6.1 | 0.029 |
| 5 ms, and no calls leave early with a Raft message | 26 / 36 | 6.6 | 6.6 | 0.040 |
| The same, with turns of 3.3 ms in place of 1.7 | 30 / 47 | 6.5 | 6.3 | 0.033 |
| The same, with a gap of 10 ms and turns of 2 | 41 / 62 | 5.0 | 6.0 | 0.021 |
| Convoys, through one usual relay | 29 / 66 | 3.7 | 5.0 | 0.016 |
| Convoys, through whichever of two relays asks next | 46 / 118 | 4.6 | 5.0 | 0.018 |
| The same, and late answers leave when the next convoy departs | 34 / 71 | 4.6 | 4.8 | 0.023 |
| Whichever asks next, with half the bounds and 90% | 43 / 87 | 4.9 | 5.5 | 0.024 |

## The second version

It uses the second relay only while the first one's invitation is overdue. Once half of the clients or answers have come, the rest get only as long again.
Links no longer refuse bursts. The runs were taken in turn, on three fresh clusters.

| Offered | | p50 | Client | Servers | Runs with failed calls |
|---|---|---|---|---|---|
| 780,000 | A gap of 8 ms | 36; 41; 39 | 4.5; 5.1; 4.9 | 5.2; 5.4; 5.5 | 0 |
| | Convoys | 49; 38; 82 | 3.2; 3.0; 5.8 | 4.6; 4.1; 5.4 | 0 |
| 1M | A gap of 8 ms | 41; 44; 122 | 4.0; 4.1; 5.9 | 4.4; 4.7; 5.1 | 1 |
| | Convoys | 54; 56; 230 | 2.9; 3.0; 7.2 | 4.0; 4.1; 5.2 | 1 |
| 1.2M | A gap of 8 ms | 173; 171; 50 | 5.5; 7.4; 4.0 | 4.6; 5.3; 4.3 | 2 |
| | Convoys | 135; 233; 198 | 4.3; 5.7; 5.1 | 4.1; 4.8; 4.1 | 3 |

A convoy took 23 to 31 ms. In 30 to 60% of them over a tenth of the answers came too late, and waited for the whole next one. Two more runs of convoys at 1M had medians of 143 and 82, and one at 780,000 had 75, with failed calls.

| Single runs | Gaps: p50, client, servers | Convoys |
|---|---|---|
| `onsale` at 300,000, against a gap of 3.5 ms | 20, 13.2, 12.3 | 24, 6.8, 8.6 |
| `browse` at 1M, against 8 ms | 29, 4.4, 1.8 | 27, 5.2, 1.1 |
| `uniform` at 300,000, against 8 ms | 31, 9.0, 9.9 | 25, 6.4, 9.3 |

## Wrong guesses, and what failed

- **Two relays that take turns.** We expected a call to wait half as long. But two relays' convoys take about equally long, so the one that asks first probably gets nearly all, and is then slow. With only three relays there is little to choose from, so a fleet may differ.
- **Raft's messages as the cause of small batches.** A relay that is also a follower answers its leader in every turn, and waiting calls go along. Holding them back gained nothing with gaps.
- **Waiting for most answers** lets slow writes hold up reads. With syncs of 30 ms, a simulated lookup's median was 26 ms, where gaps keep it within 12. Giving the rest only as long again made that 16.
- **Remembering false stalls.** A client repeats its calls when its relay is silent for one long turn. Waiting half as long again for 10 s after that made a call in `TakeoverAmongFive` take 170 ms, against a bound of 60. The cause was not traced, and the change was left out.
