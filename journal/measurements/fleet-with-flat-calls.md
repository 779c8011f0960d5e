# Flat calls on the fleet

**Flat calls alone do not raise what the fleet bears by much: about 4.5M a second for a short while, against 3M at most.** At 3M their median is half of 0.8.0's on the same machines.
At 4.5M relays are half busy and leaders two thirds, but from 5M the cluster collapses, and after minutes of that it stays slow.
What stands in the way is coordination: queued calls cost their clients twice as much, ranges move all the time, and leaders stay on starved machines.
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
