# Page files and the bad seconds on the fleet

**Release 0.11.0 bore 6M calls a second for 65 s, and failed no call when a zone was killed at that rate. On the same fleet 0.8.0 bore 3M.**
Full leaders, openings with request IDs, and appends stand in the way of more. [The first table](where-the-time-goes.md) has the terms and the limit, which is 12M.

## The question

[The last fleet](fleet-with-flat-calls.md) failed calls in openings, after the loss of a zone and with cold keys, and was slow at appends. One machine shows none of those at that size.
What does each server do in those seconds, and what do [page files](../page-files.md) change at 2 billion keys? The first run samples every server's metrics twice a second through them.

## The first fleet

It ran 0.10.0 with page files and nothing else new, on 100 machines of 4 cores with 2 billion keys, TLS and three zones, and was held for 12 minutes. The floor and 0.8.0 were not run.
Each row is one run with new clients, in this order. No answer was wrong. Pairs are lookups / writes, in ms. Each warm-up of 5 s has new clients and a new hot set, so it is a cold start and an opening at once.

| Traffic | Offered | Seconds | p50 | p99 | Slowest | Failed | Failed in the warm-up | Moves a second |
|---|---|---|---|---|---|---|---|---|
| `onsale`, just loaded | 3M | 10 | 25 / 31 | 77 / 82 | 616 | 0 | 100,646, at three machines | 1 |
| `onsale` | 6M | 40 | 35 / 39 | 150 / 150 | 3,401 | 0 | 46,821, at two | 6 |
| `drop` | 6M | 16 | 31 / 36 | 143 / 131 | 1,365 | 0 | 0 | 4 |
| `onsale` | 7.5M | 16 | 39 / 44 | 318 / 300 | Timed out | 71,627 | 313,711 | 8 |
| `onsale`, profiled; 8.6M were served | 9M | 12 | 84 / 88 | Timed out | | 6.3M | 8.1M | |
| `uniform` | 1.5M | 12 | 27 / 32 | 85 / 88 | 551 | 0 | 4,320, at one | 1 |
| `uniform`, profiled | 2.5M | 12 | 36 / 43 | 171 / 164 | Timed out | 13 | 2,879 | 2 |
| `--holds --request-ids` | 5M | 16 | 34 / 43 | 504 / 348 | Timed out | 160,320 | 403,771 | 23 |
| `append` | 600,000 | 12 | 275 / 1,318 | 2,213 / timed out | | 70,750 | 0 | 28 |
| `onsale` | 6M | 10 | 35 / 39 | 237 / 192 | Timed out | 26,932 | 199,634 | 14 |
| The same, and a zone is killed | 6M | 22 | 51 / 58 | 3,252 / 2,528 | Timed out | 1.1M | 380,152 | 11 |

- **Calls fail at one or two homes, which are full while the median leader is 55 to 65% busy.** Relief fills the receiver, so the queue moves on every second, often to the other server of the same machine. Leaders differ much: one was 76% busy with 345,000 calls a second, and another 85% with 174,000.
- **After the kill, the cluster served 6M again within a second.** The failures came from such wandering queues, for four seconds, and again when one leader stalled 12 s later. Dead relays were replaced after 1.5 s.
- **Half of the servers are nearly idle at saturation.** At 9M the 40 leaders and 20 relays were 83% busy, and the 60 followers 26%.
- **The tail of `append` is one full home,** which moved every second. It took up to 350,000 writes a second, and its commits 55 to 230 ms.
- The client machines that failed calls in warm-ups at 6M and below were losing about 2.5 of their 4 cores to their hosts.

## The second fleet

The questions: do flat moves, wider deals, fair windows and quicker takeovers end those failures? Do relays bear 7.5M and 9M without the sending thread? Should leaders be spread when they are full?

It ran 3e478403, beside 9b24df91 and the floor, and was held for 26 minutes. Its hosts took 33 of the 400 cores under the floor. Each row is one run, in this order, and each block began with a new load. No answer was wrong.

| Build and traffic | Offered | Seconds | p50 | p99 | Slowest | Failed | In the warm-up | Moves a second |
|---|---|---|---|---|---|---|---|---|
| **0.11.0,** just loaded | 3M | 10 | 28 / 33 | 76 / 79 | 264 | 0 | 0 | 3 |
| `onsale` | **6M** | 65 | 38 / 45 | 120 / 115 | 1,449 | **0** | 0 | 16 |
| `onsale` | 7.5M | 65 | 44 / 51 | 338 / 251 | Timed out | 8,343 | 459,977 | 29 |
| `onsale`, profiled; 8.97M were served | 9M | 16 | 56 / 61 | 3,111 / 2,117 | Timed out | 1.2M | 14,863 | 10 |
| `uniform`, profiled | 2.5M | 12 | 40 / 46 | 708 / 251 | Timed out | 73,316 | 8,411 | 2 |
| `uniform`, `--leaders spread` | 2.5M | 12 | 44 / 53 | 131 / 137 | Timed out | 2 | 6,898 | 1 |
| `onsale`, `--leaders spread` | 9M | 16 | 63 / 70 | Timed out | | 2.8M | 10.8M | 11 |
| `drop` | 6M | 16 | 35 / 41 | 593 / 369 | 1,832 | 0 | 0 | 10 |
| `--holds --request-ids`, with an opening | 5M | 16 | 44 / 57 | 2,932 / 1,826 | Timed out | 455,613 | 0 | 56 |
| `append` | 600,000 | 12 | 198 / 719 | 1,120 / 2,604 | 3,095 | 0 | 0 | 40 |
| **The floor** | 6M; 9M | 10 | 22; 42 | 65; 120 | | | | |
| **0.8.0,** just loaded † | 2M | 20 | 25 / 29 | 90 / 89 | Timed out | 406 | 35,131 | |
| `onsale` † | **3M** | 65 | 24 / 29 | 70 / 74 | 1,001 | **0** | 0 | |
| `onsale` † | 4M | 65 | 36 / 39 | 1,154 / 519 | Timed out | 1.6M | 13,274 | |
| **0.11.0,** just loaded † | 4M | 10 | 30 / 37 | 69 / 71 | 503 | 0 | 0 | |
| `onsale` † | 7M | 65 | 38 / 44 | 173 / 161 | 2,655 | 0 | 0 | |
| `--holds --request-ids`, with an opening † | 4.2M | 16 | 35 / 46 | 131 / 133 | 1,709 | 0 | 0 | |
| `onsale`; a leader's machine is paused for 4 s † | 6M | 16 | 38 / 44 | 353 / 255 | Timed out | 90,205 | 502,973 | |
| `onsale`; a zone is killed † | 6M | 22 | 38 / 45 | 237 / 198 | 2,930 | 0 | 26,713 | |

† One client machine's results could not be fetched, and the fleet was given back before that was seen. So these rows are of 39 machines, and lack the audit for stale reads, which ran on that one. **7M is therefore not quoted as borne.**
A mistake in a script also ran three steps without clients, before the floor.

**0.11.0 bore 6M, and 0.8.0 bore 3M but not 4M.** The p99 at 6M is 1.8 times the floor's, and over twice the limit of 50 ms. The changes were measured here only together.

- **A killed zone failed no call.** The two seconds after it had a p99 of 638 and 698 ms, and the next ones the usual 90 to 145.
- **The pause did not show in the p99** of its seconds, which stayed under 390 ms. That run was failing from its warm-up on, and 85,370 of its failures were at one client machine that lost 2.4 cores to its host.
- **Leaders set the limit now.** At 9M the median one is 88% busy, while 55 followers are at 24%. Under `uniform` a slow leader is full with its share of cold keys alone, and has no hot range to give away.
  Spreading all leaders cures that, but doubles the relays' links, and fills those at 9M. Only full leaders should give groups to their followers.
- **An opening with request IDs at 5M** was still timing out 7 s later, with no loop full, since its ranges move in crumbs.
- **The tail of `append` still moves** twice a second, though in the simulator it no longer does.
- Without the spinner and the sending thread, servers spent 10 µs on a call at 6M, against 12 on the first fleet. But leaders' loops were 75% busy, against 65%.

| Phase | Half of the client machines | 90% | The last | Why it was last |
|---|---|---|---|---|
| The load, in seconds: 0.11.0; 0.8.0; 0.11.0 | 47; 51; 44 | 49; 57; 46 | 50; 58; 52 | Not sampled |
| p99 at 6M | 115 | 127 | 213 | It lost 0.9 cores to its host, and the median machine 0.3. The one before it lost none |

| Cores of 4 at 6M, on the median machine | Our processes | Outside | Taken by the host | Waiting for the disk | Idle | Its loop is busy at 6M; 7.5M; 9M |
|---|---|---|---|---|---|---|
| 24 with a leader | 1.1 | 0.7 | 0.2 | 0.1 | 1.7 | 75%; 79%; **88%** |
| 20 with a relay | 1.2 | 1.2 | 0.1 | 0.1 | 1.4 | 71%; 81%; 83%, with 25 relays |
| 16 with only followers | 0.6 | 0.4 | 0.6 | 0.2 | 2.2 | 24% at each |
| 40 with clients | 0.7 | 0.4 | 0.4 | 0 | 2.6 | |

| Where a call waited at 6M; mean ms | In its client | Between client and relay, both ways | In the relay, both ways | Between relay and home, both ways | For a majority, or the log | For its answer's packet |
|---|---|---|---|---|---|---|
| A read | 1.5 | 8.3 | 8.7 | 8.3 | 10.0 | 0.2 |
| A write | 1.0 | 8.0 | 8.9 | 8.3 | 12.5 | 3.9 |

| µs for a call, at 9M | In all | Of which |
|---|---|---|
| Client | 4.5 | The engine 1.4, the benchmark 0.9, the kernel 0.6, routes 0.5 |
| Relays | 2.0 | The kernel 0.5, TLS 0.4, links 0.3, following 0.3 |
| Leaders | 3.8 | The kernel 0.9, reading 0.5, Raft, the pager and checkpoints 0.4, admitting 0.3, applying 0.3, TLS 0.3 |
| Followers | 1.8 | The kernel 0.6, applying 0.4, Raft, the pager and checkpoints 0.3 |
