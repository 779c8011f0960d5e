# A small cluster spreads its leaders

A still smaller one now [makes every server a relay](every-server-relays.md).

Leaders are [gathered](gathered-leaders.md) only if that saves a relay a fifth of its links.
With 120 servers and 400 clients it saves half, and with 30 and 100 a third, so those are as before.
With six servers it saved two links of 54, and left two servers with no calls while two were saturated.
That, and not uneven ranges or needless moves, was what limited `onsale` there.
With two relays, spread leaders served 226,000 calls a second where gathered ones served 196,000, and bore 180,000 where those failed.

## The rig

Six servers on a core each, with 20 million keys and 100 MiB of cache, so that most cold keys are read from the kernel's cache. There are 100 clients, TLS, a round trip of 2 ms and a steady sync of 0.4 ms. An event opens every 5 or 6 s.
To fit in eight cores, a preloaded library halves the speed of each server's loop, and the clients run in the time that this frees. The machine was also building, so the runs are noisy.
At first that library did not scale the process's CPU time. Saturated servers then took themselves for starved ones, and handed their groups to relays.

## Fixed topologies

Single runs of 8 s. The busy shares are at the higher rate.

| Relays, leaders | At 180,000: p50, p99, failed calls | At 240,000 | Served | Busy: relays; leaders; the others |
|---|---|---|---|---|
| 2, gathered | 159, timed out, 200,000 | 296, timed out, 347,000 | 196,000 | 0.8 to 1.0; 0.94 to 0.98; **0.2 to 0.3** |
| 2, spread | 43, 454, 0 | 139, 1,772, 6,263 | 226,000 | 0.95 to 1.0; 0.7 to 0.95 |
| 3, spread | 34, 740, 0 | 30, 105, 0 | All | 0.9; 0.9 to 1.0 |
| None, with a gap of 5 ms | 36, 441, 0 | 40, 550, 0 | 237,000 | 0.9 to 1.0 |

No run made over 27 moves. In a trace of two bad seconds with spread leaders, the homes were 55 to 95% busy while calls queued at the clients, and no range was dealt out. We infer that a relay or a client had stalled.

## What the planner chose

It gathered at first, spread once the leaders had been full for ten seconds or more, and at times gathered again. Each change hands groups over under load.
These are alternate runs of 12 s, each pair of rates on a fresh cluster.

| Code | p99 at 180,000 | At 230,000 |
|---|---|---|
| Before | 454; 687 | 1,937, with 5,790 failed calls; 375 |
| After | 3,771, with 194,000 failed calls; 97 | 620; 230 |

In the failed run after the change, the planner named no relays for about 20 s, so the change was not yet in play. The servers were 65 to 80% busy, which is short of what brings relays. Why calls waited for seconds was not found.
