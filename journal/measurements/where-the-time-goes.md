# Where the main job's time goes

**Release 0.8.0 (9b24df91) bears 3M calls a second on the fleet at most, and saturates near 4.5M. The same machines bear about 12M with no tree behind them.**
The loops of leaders and relays are busy, so each must be given less to do: calls are to travel flat, in batches.
Cold keys nearly halve what is borne, so reading and writing a cold leaf must cost less.
Openings, cold starts and appends fail at rates that are otherwise borne, so their coordination must change too.

A rate is *borne* if no call fails and the median is within 50 ms. To be quoted, that must hold for 65 s; the fleet's runs here were shorter.
A *relay* is a server through which a client reaches the homes, and a *gap* the least time between two packets on a link. Pairs of latencies are lookups / writes, in ms.

## At full size

Two fleets of 100 machines with 4 cores, 120 servers, 400 clients, 2 billion keys, TLS and three zones. Each row is one run of 12 to 35 s.
**Both were very noisy:** their hosts took 55 to 85 of the 400 cores, and up to 2.8 of one machine's 4. No program met 50 ms on them, the floor included.

| Offered | Served | p50 | p99 | Failed calls |
|---|---|---|---|---|
| 1.5M | All | 27 / 33; 30 / 35 | 82 / 85; 116 / 120 | 0; 0 |
| 3M | All | 37 / 41; 41 / 46 | 434 / 296; 380 / 291 | 4,710; 0 |
| 4.5M | 4.3M; 4.1M | 85 / 87; 90 / 88 | Timed out | 5.7M; 6.9M |
| 6M | 4.7M | 179 / 159 | Timed out | 26M |
| 9M | 4.8M | 2,763 / 358 | Timed out | 49M |

| Phase | Half of the client machines | 90% | The last | Why it was last |
|---|---|---|---|---|
| The load, in seconds | 66; 67 | 71; 74 | 79; 98 | Its host was taking about 2.7 of its cores |
| p99 at 1.5M | 72; 80 | 95; 120 | 139; 237 | The last three lost 1.1 to 2.8 cores to their hosts, and the median machine 0.3 to 0.7 |
| p99 at 3M | 454; 279 | 527; 358 | 1,358; 924 | The same. All were late, and the three busiest leaders were 79 to 93% busy, mostly on such machines too |

The rest is of the first fleet. These are cores of 4 at 3M, on the median machine of each kind. *Outside* is all that runs beside our processes, which is mostly the network.

| Machines | Our processes | Outside | Taken by the host | Waiting for the disk | Idle | Its loop is busy at 3M; at 4.5M |
|---|---|---|---|---|---|---|
| 29 with a leader | 1.2 | 0.8 | 0.7 | 0.2 | 0.9 | 71%; **85%, and 93 at most** |
| 20 with a relay | 1.3 | 1.1 | 0.1 | 0.1 | 1.3 | 57%; **78%, and 92 at most** |
| 11 with only followers | 0.5 | 0.4 | 1.2 | 0.2 | 1.6 | 20%; 28% |
| 40 with clients | 1.0 | 0.4 | 0.3 | 0 | 2.2 | |

| µs for a call, at 3M | In all | Of which |
|---|---|---|
| Client | 12.1 | The engine 2.4, the kernel 2.3, routes 1.6, the benchmark 1.4, the walker 0.9, links 0.8, encoding 0.7, TLS 0.7 |
| Relays | 7.7 | Spinning 3.0, the kernel 1.2, TLS 0.7, links 0.6, encoding 0.6, the walker and routes 0.5, following 0.4 |
| Leaders | 13.2 | Spinning 3.3, the kernel 2.9 (a third of it for the disk), Raft and checkpoints 1.1, encoding 1.0, reading 0.8, TLS 0.6, links 0.6, applying 0.5, admitting 0.5 |
| Followers | 4.6 | The kernel 2.1, applying 0.8, Raft and checkpoints 0.6 |

| Hard case | What happened |
|---|---|
| All clients start at once, at 1.5M | **696,000 calls failed,** in five seconds of timeouts |
| `drop` at 3M | **964,000 failed,** in seven seconds of timeouts |
| `uniform` at 1.5M | **1.3M failed.** Servers spent 65 to 77 µs on a call, and clients 71. Timeouts fed this, with 2.1 attempts for each call |
| `append` at 300,000 | Writes' **median was 846 ms, and no server was over 32% busy.** There were 16 moves a second |
| `--holds --request-ids` at 1.5M | p99 403 / 296, against 118 just before |
| Overload, at 6M | Throughput holds. But a client's cost rises to 27 µs, and over 1% of calls wait out their whole timeout |
| `browse` at 6M | Clients read 86% from mirrors, and still spent 11.6 µs on a call. p99 1,853 |
| A zone is killed, at 1.5M | No call failed, but several seconds had a p99 of 1 to 2 s, both before the kill and after it |

No mirror answered a noticeable share of `onsale`. So the choice between fetching and shipping does nothing for the main job yet.

## The limit

The *floor* is a program that sends the same packets and syncs the same bytes as the real system, and burns a given time for each call. It has no cold keys, TLS or openings, and does not avoid slow machines as the real system does.
*Today* is about what 9b24df91 spends. *Cheap* is about what a prototype of the data path would spend there, and *free* is nothing. These are of the second fleet: p50, p99, and thousands of packets a second.

| Cost | Calls pass by | 3M | 6M | 12M | 18M |
|---|---|---|---|---|---|
| Today | Gaps of 5 ms | 50, 1,360, 389 | | | |
| Cheap | Gaps of 5 ms | 35, 120 to 140, 461 | 42, 440 to 540, 432 | | |
| Cheap | Gaps, and the quicker of two relays | 36, 160 to 200, 472 to 520 | 43, 260 to 280, 454 to 491 | 64, 1,400, 385 | |
| Cheap | **Convoys,** with two relays | 35, 120 to 140, 290 | **39, 180, 275** | 61, 1,020, 234 | |
| Free | The better of those | | | 48, 280, 276 | 77, 1,940, 468 |

With today's cost the floor saturated where the real system did, at about 2.3M on half a fleet. At 24M over 1% of free calls went unanswered.
**So these machines bear 12M at most, and 6M is half of the limit.** Cheap calls should bear about 9M, which was not run. The load sent each server machine 2.8 GB, which at the floor's 300 MB a second would take 10 s.

A **convoy** has no timers but two bounds. The relay's packet of answers asks each client for its next calls. The relay sends those on when most clients have replied, and answers when most homes have.
A client has two relays, and gives its calls to whichever asks next. So a call waits once, a slow relay gets less, a dead one gets nothing, and no queue forms in between. The request for calls can also say how many.
At 6M its p99 was 180 ms, against 260 to 280 with gaps and two relays, and 440 to 540 with one. It sent over a third fewer packets. At 3M it saved only packets on this fleet, and halved the tail on the other. With one relay for each client it gained little, and with today's costs its median was worse.

## Cold keys nearly halve what is borne

The usual measurement on one machine has 5 million keys on each server, which fit in its cache. The fleet's servers have 50 million. The row `main-job` of `scripts/measure` has as many. These runs were of the script from which that row was made:

| Borne by six servers, in steps of 6 s; thousands a second | 5 million keys each | 50 million |
|---|---|---|
| `onsale` | 774, 774 | 373, 373, 432, 448; and once 468 for 65 s |
| With `--holds --request-ids` | 448, 311 | 259, 259, and once under 300 |
| `uniform` | 518, with half as many keys | 83, 100, 100 |

At saturation a call of `uniform` cost these servers about 40 µs more with the larger index, which would explain most of `onsale`'s loss. But that is twice what a profile of three servers found, and the rest is not traced.

At 12M a second the cold tenth is 1.2M, which is about all that `uniform` reaches on the fleet. So cheap hot calls alone cannot get there.

## Release 0.9.0, on one machine

It has [three mended measures of load](../three-blind-spots.md), [cheaper cold keys](../cold-keys.md), and no gathering of leaders in small clusters. It bears about a fifth more than 0.8.0. The fleet has not run it.
Each table is of one quiet machine, on which the two builds took turns. Rates are in thousands a second.

| `scripts/measure --row main-job`, held for 65 s | Borne | Servers' µs for a call | Clients' | Packets that servers send for a call | The load, in seconds |
|---|---|---|---|---|---|
| 0.8.0 | 372, 335, 328 | 13.3, 14.9, 15.0 | 13.2, 15.6, 13.8 | 0.08 to 0.10 | 44 to 46 |
| 0.9.0 | 412, 412, 403 | 11.9, 12.6, 12.8 | 11.4, 12.8, 12.7 | 0.07 | 47 |

The first two runs of 0.9.0 bore the first long run that was tried, so they may understate it. In its third, 424 had 4,446 failed calls. Both builds failed two steps in a row at 449 and 539, or at 539 and 647.

| Only the three measures and the first change to cold reads (e27cd1d2), in steps of 6 s | `onsale` | `uniform` |
|---|---|---|
| 0.8.0 | 311, 311, 311 | 83, 100, 100 |
| With those | 448, 311, 373 | 119, 119, 100 |

**A wrong guess** was that cold reads would gain here what they gained on three saturated servers, which was 42 to 78% for `uniform`. In one profile of this shape, cold keys were 13 of a call's 42 µs.
Most of the rest is paid for each packet, turn and sync: 100 clients on six servers make batches of about fifteen calls. So besides cheaper calls, this shape needs fewer and fuller packets.

A first attempt at the long runs was lost, since the script gave the benchmark its seconds as `65.0`. The host of that machine was also taking much of its time.

## Release 0.10.0, on one machine

It bears about 1.75 times what 0.8.0 does, which misses the aim of twice. [The fleet](fleet-with-flat-calls.md) has run it too. These runs are of e1801191, on one quiet machine, taking turns with 0.8.0.

| `scripts/measure --row main-job`, held for 65 s | Borne, in thousands a second | Servers' µs for a call | Clients' | Packets that servers send for a call | The slowest call of an opening, in ms |
|---|---|---|---|---|---|
| 0.8.0 | 400 | 12.8 | 13.3 | 0.065 | 1,392 |
| 0.10.0 | 677, 713, 713 | 7.2, 7.0, 6.6 | 5.6, 5.3, 4.9 | 0.026 to 0.030 | 1,402, 1,063, 1,377 |

The other two runs of 0.8.0 were cut off after 560 s, and gave no figure. They were probably still trying lower rates; earlier it bore 328 to 372.
By their times, two runs of 0.10.0 bore the first long run that was tried, so they may understate it. Its writes' median was 41 to 46 ms, so a longer gap has little more to give.
At 645,000 a second, following, cold keys and checkpoints took over half of the six cores. So the store is what must become cheaper next.
