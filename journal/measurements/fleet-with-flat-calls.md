# Flat calls on the fleet

**Release 0.10.0 bore 5M calls a second for 65 s on a fleet where 0.8.0 failed calls at 3M.** At 6M it failed 11,605 calls of 390M. In runs of 12 s it bore 7.5M, and 0.8.0 bore 4.5M.
Flat calls alone did not do that: on a first fleet they collapsed at 5M, since queued calls cost their clients twice as much, ranges moved all the time, and leaders stayed on starved machines.
What stands in the way now is openings, the loss of a zone, and appends. Convoys were no better than a gap of 8 ms.
[The table before](where-the-time-goes.md) has the terms and the limit, which is 12M.

## The question

On one machine, flat calls bear about 1.5 times what 0.8.0 bears, and batches there are small. Only the fleet can say what 120 servers and 400 clients bear with them,
which loops fill first, and whether openings, cold starts and appends still fail. The run is of ac558ced, beside 9b24df91 and the floor on the same machines.

## The first fleet

100 machines of 4 cores, 2 billion keys, TLS and three zones, for 27 minutes. The hosts took about 70 of the 400 cores, and up to 2.7 of one machine's 4.
Each row is one run with new clients, in this order. No answer was wrong. Pairs are lookups / writes, in ms. Failures in the warm-up are counted only for the cold start.

| Build and state | Offered | Seconds | Served | p50 | p99 | Failed calls | Relays | Moves a second |
|---|---|---|---|---|---|---|---|---|
| Flat, just loaded; all clients start at once | 3M | 12 | All, later | 39 / 44 | 708 / 559 | 787,000 | | 25 |
| Flat | 3M | 16 | All | 31 / 36 | 150 / 141 | 0 | 22 | 7 |
| Flat | 4.5M | 16 | 4.49M | 29 / 34 | 454 / 309 | 180,000 | 22 | 6 |
| Flat | 6M | 16 | 5.2M | 83 / 84 | Timed out | 12M | 29 | 23 |
| Flat | 7.5M | 16 | 5.5M | 125 / 122 | Timed out | 32M | 30 | 11 |
| Flat, profiled | 5M | 14 | 4.3M | 79 / 82 | Timed out | 7.5M | 29 | |
| Flat, profiled | 6.5M | 14 | 5.4M | 90 / 92 | Timed out | 13M | 30 | |
| Flat, `--policy route` | 6M | 14 | 4.8M | 85 / 87 | Timed out | 15M | 30 | |
| Flat, `--leaders spread` | 6M | 14 | 5.1M | 129 / 131 | Timed out | 9.9M | 30 | |
| Flat, `--relays 20 --gap-ms 8` | 6M | 14 | 5.4M | 72 / 79 | Timed out | 6.2M | 20 | |
| Flat, `uniform`, profiled | 1M | 12 | 0.97M | 42 / 49 | 677 / 629 | 37,000 | 30 | |
| Flat, after all that | 4.5M | 65 | 3.0M | 223 / 201 | Timed out | 98M | 30 | 57 |
| The same | 3.6M | 65 | 2.9M | 80 / 84 | Timed out | 43M | 23 | 28 |
| The same, `drop` | 3M | 16 | | 67 / 69 | Timed out | 1.3M | | 12 |
| The same, `--holds --request-ids` | 3M | 14 | 2.1M | 184 / 210 | Timed out | 12M | 30 | 40 |
| The same, `append` | 300,000 | 12 | All | 115 / 318 | 911 / 1,551 | 0 | 22 | 19 |
| The same, and a zone is killed | 3M | 18 | 2.3M | 120 / 125 | Timed out, also before | 13M | | 13 |
| The floor | 3M; 6M | 10 | | 38; 53 | 240; 1,380 | | 20 | |
| **0.8.0, just loaded** | 3M | 65 | 2.94M | 59 / 62 | Timed out / 821 | 4.2M | 30 | 36 |
| 0.8.0 | 4.5M | 16 | 3.9M | 70 / 71 | Timed out | 9.0M | 30 | 12 |
| **Flat, just loaded** | 3M | 65 | All | 29 / 35 | 97 / 100 | 21 | 20 | 6 |
| Flat | 4.5M | 16 | 4.47M | 53 / 58 | 1,224 / 774 | 69,000 | 30 | 24 |

By the strict rule neither build bore 3M for 65 s. The hosts' noise changed from minute to minute, so the middle rows show the cluster's state and the hosts' together. The last row but one suggests that it was mostly the state.

| Phase | Half of the client machines | 90% | The last | Why it was last |
|---|---|---|---|---|
| The load, in seconds: flat; 0.8.0; flat | 72; 72; 65 | 78; 78; 70 | 100; 81; 76 | Not sampled |
| p99 at 3M for 65 s | 97 | 106 | 139 | The last three lost 1.9 to 2.1 cores to their hosts, and the median machine 0.45 |
| p99 in the first run at 4.5M | 88 | 96 | Timed out | It lost 2.1 cores to its host, and had all the failed calls |

These are cores of 4 in the first run at 4.5M, on the median machine of each kind. *Outside* is mostly the network.

| Machines | Our processes | Outside | Taken by the host | Waiting for the disk | Idle | Its loop is busy at 4.5M; at 6M |
|---|---|---|---|---|---|---|
| 29 with a leader | 1.4 | 0.9 | 0.2 | 0.1 | 1.0 | 68%; **89%, and 99 at most** |
| 22 with a relay | 1.3 | 1.2 | 0.0 | 0.1 | 1.2 | 52%; 64% |
| 10 with only followers | 0.6 | 0.4 | 0.6 | 0.3 | 2.3 | 26%; 31% |
| 39 with clients | 0.7, and **2.0 at 6M** | 0.4 | 0.2 | 0 | 2.5 | |

| µs for a call, with 6.5M offered | In all | Of which |
|---|---|---|
| Client | 16.1 | The engine and its queues 5.3, the kernel 2.9, routes 2.3, the benchmark 1.4, the walker 0.9, TLS 0.8, links 0.7 |
| Relays | 5.9 | Spinning 1.4, the kernel 1.2, TLS 0.6, following 0.6, links 0.5, the walker 0.4, routes 0.3 |
| Leaders | 7.2 | The kernel 1.9, Raft and checkpoints 0.7, spinning 0.6, reading 0.5, encoding 0.5, TLS 0.5, applying 0.5, admitting 0.4 |
| Followers | 3.5 | The kernel 1.3, applying 0.5, Raft and checkpoints 0.5 |

### What it showed

- **A backlog doubles a client's cost,** from 7 µs to between 14 and 17, since queued calls become objects and find their routes again. Ten clients then wait for their machine's cores for a third of the time or more.
- **Homes refuse early.** They refused under 1% of the calls at 6M, and some at 3M, and each refusal narrows a window.
- **The fullest leaders were on starved machines,** and served little more than their share of cold keys. Each such leader has a fortieth of those, which is enough to fail a run.
- **Moves feed themselves.** In the slow state about half of the homes' time for arriving calls went to continuations, and not to sections. Clients also went past the relays, and sent nearly three times the packets.
- Runs with 29 or 30 relays were all bad. Whether as a cause or as an effect was not settled.
- A leader that served 367,000 calls a second was under 80% busy, and the median one served 105,000 at 68%. So most of a leader's time is spent on turns, packets and cold keys, whatever it serves.

**The wrong guess** was that halving the cost of a call would about double what is borne. On one machine the usual path was measured, and the fleet spends its bad seconds off that path.

## The second fleet

The questions: do [flat waiting](../flat-waiting.md), [leaders that leave starved machines](../starved-leaders.md) and a longer gap end the collapse?
Are [convoys](convoys-on-one-machine.md) better than gaps at full size? Do the spinner and the sending thread pay?

It was held for 24 minutes. It was quieter than the first: its hosts took 43 of the 400 cores under the floor. **So the two fleets cannot be compared, and the gain of each change by itself was not measured here.** No answer was wrong.

### Convoys, the spinner and the sending thread

This build (0b0d965b) could switch each of them. It had 20 relays, fixed. Each row is one run of 12 s, in this order, and no call failed in any.

| Calls pass by | Offered | p50 | p99 | Servers' µs for a call |
|---|---|---|---|---|
| A gap of 8 ms | 3M | 31 / 38 | 82 / 88 | 22 |
| The same | 4.5M | 34 / 40 | 108 / 111 | 16 |
| Convoys, with one usual relay | 4.5M | 43 / 44 | 111 / 116 | 15 |
| The gap | 6M | 44 / 51 | 287 / 275 | 13 |
| Convoys | 6M | 48 / 49 | 129 / 129 | 12 |
| The gap, and no spinner | 6M | 40 / 46 | 137 / 139 | 10 |
| Convoys, by whichever relay asks next | 6M | 44 / 46 | 164 / 166 | 12 |
| The gap | 6M | 38 / 45 | 111 / 118 | 13 |
| Convoys, and no spinner | 6M | 52 / 52 | 181 / 176 | 10 |
| The gap, and neither spinner nor sending thread | 6M | 38 / 44 | 100 / 105 | 9 |
| The gap, and all clients start at once | 3M | 29 / 37 | 62 / 68 | 22 |

Two runs of the same thing differ by more than the designs do. Convoys had the worse median, and no clearly better tail, so the gap stays.
Without the spinner and the sending thread the servers spent a quarter less, and nothing was slower. That is one run, and both are still in the release.

### The release, beside 0.8.0

These are of e1801191, with nothing fixed by hand. Each row is one run with new clients, in this order. Each build began with a new load.

| Build | Offered | Seconds | Served | p50 | p99 | Failed calls |
|---|---|---|---|---|---|---|
| 0.10.0; all clients start at once | 3M | 10 | All | 27 / 32 | 83 / 89 | 0 |
| | **5M** | 65 | All | 31 / 36 | 100 / 102 | **0** |
| | 6M | 65 | 6.0M | 34 / 38 | 147 / 145 | 11,605, refused at 7 of the 40 client machines |
| | 7.5M | 12 | 7.47M | 43 / 47 | 275 / 247 | 0 |
| `drop` | 6M | 16 | | 33 / 38 | 871 / 575 | 3,557. The opening's seconds had a p99 of up to 1,529 |
| `--holds --request-ids` | 4.2M | 12 | All | 34 / 44 | 267 / 230 | 0 |
| `uniform` | 1.5M | 12 | 1.5M | 31 / 36 | 247 / 237 | 2,620 |
| `append` | 600,000 | 10 | 561,000 | 263 / 1,154 | 1,646 / 2,280 | 0, with 30 moves a second |
| Profiled | 9M | 12 | 8.4M | 90 / 95 | Timed out | 8.3M |
| A zone is killed | 6M | 18 | 5.95M | 49 / 55 | 1,420 / 797 | 477,000, and slow for all ten seconds that were left |
| The floor | 6M; 9M | 10 | | 26; 43 | 120; 220 | |
| 0.8.0 | 3M | 65 | 3.0M | 35 / 38 | 386 / 240 | 242,000, and 1.2M in the warm-up |
| | 4.5M | 12 | 4.48M | 36 / 40 | 447 / 318 | 0 |
| | 6M | 12 | 5.4M | 75 / 76 | Timed out | 7.5M |

0.8.0's long run was its first after the load, and its first three seconds timed out. So it may bear more than 3M here once it is warm; that was not run for 65 s.
The slowest calls of the long runs came in their openings: 1.9 s at 5M, and a timeout at 6M. The p99 at 6M is 1.2 times the floor's, and three times the limit of 50 ms.

| Phase | Half of the client machines | 90% | The last | Why it was last |
|---|---|---|---|---|
| The load, in seconds: 0.10.0; 0.8.0 | 58; 50 | 60; 54 | 66; 60 | Not sampled |
| p99 at 6M | 137 | 147 | 353 | The last two lost 2.0 and 2.5 cores to their hosts, and the median machine 0.1 |

| Cores of 4 at 6M, on the median machine | Our processes | Outside | Taken by the host | Waiting for the disk | Idle | Its loop is busy at 6M; 7.5M; 9M |
|---|---|---|---|---|---|---|
| 27 with a leader | 1.5 | 0.8 | 0.1 | 0.2 | 1.2 | 59%; 67%; **81%** |
| 20 with a relay | 1.4 | 1.3 | 0.2 | 0.1 | 1.0 | 62%; 73%; **82%** |
| 13 with only followers | 0.7 | 0.5 | 0.8 | 0.3 | 1.4 | 29% at each |
| 40 with clients | 0.7 | 0.4 | 0.1 | 0 | 2.6 | |

| Where a call waited at 6M, at one client machine; mean ms | In its client | Between client and relay, both ways | In the relay, both ways | Between relay and home, both ways | For a majority, or the log | For its answer's packet |
|---|---|---|---|---|---|---|
| A read | 3.0 | 7.6 | 6.6 | 8.9 | 8.8 | 0.2 |
| A write | 2.3 | 7.2 | 6.6 | 8.7 | 10.3 | 2.8 |

| µs for a call, with 9M offered | In all | Of which |
|---|---|---|
| Client | 6.3 | The engine 1.6, routes 1.2, the benchmark 1.0, the kernel 0.9 |
| Relays | 2.9 | The kernel 0.7, spinning 0.5, TLS 0.3, following 0.3, links 0.3 |
| Leaders | 4.8 | The kernel 1.1, spinning 0.7, Raft and checkpoints 0.5, reading 0.5, applying 0.3, encoding 0.3, TLS 0.2 |
| Followers | 2.7 | The kernel 1.1, applying 0.4, Raft and checkpoints 0.4 |

At 6M no loop is full, and a call's time goes to gaps and round trips. The bad seconds set what is borne, so they come next: an opening, a lost zone, and the moves that appends and request IDs cause.
