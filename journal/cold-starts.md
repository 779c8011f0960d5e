# A few old calls are no overload

**Decision.** A [window](../src/client/windows.h) whose oldest call has used three quarters of its timeout is overloaded only if its queue would also take that long to serve.
Other windows refuse early only if such windows meet a third of the client's calls, or after three seconds of growing queues, as before.
In cold starts near the capacity of slowed servers, six runs failed 2,000 to 259,000 calls, where six with the old rule failed 259,000 to 890,000.
The calls that are no longer refused wait, so the queues last longer. The first seconds of a cold start still fail calls that reach their timeouts.

## What failed on the fleet

These are from each client machine's results on [the second fleet](measurements/fleet-with-page-files.md). Nothing sampled the servers during a warm-up, or the clients' windows at all.
A warm-up there has new clients, the whole rate at once, and four cold events with 90% of the traffic.

| Failed | Where and when | How |
|---|---|---|
| 8,343 at 7.5M | At five machines, all in the 2.5 s after the warm-up | Refused as overloaded. At the two machines that were read in full, within 0.63 s of a timeout of 4 s |
| 459,977 in its warm-up | 455,230 at five machines, of which three lost under 0.1 cores to their hosts | The examples are refusals and timeouts |
| 85,370 beside a paused leader | At one machine that lost 2.4 cores, at about one client's rate, for 8 s. Its calls ended up to 12.6 s after they were due | The benchmark itself was behind |
| The other 4,835 of that run | At ten machines. At the two that were read in full, in the 1.5 s after the warm-up | Refused as overloaded, within 0.5 s |
| 502,973 in its warm-up | 471,632 at five machines that lost 1.0 to 2.4 cores | Refusals and timeouts |
| 26,713 in the next warm-up | All at the machine that had failed 85,370, which now lost 2.6 cores | The same, and the benchmark was behind |

So the rate of 7.5M failed only by the end of its cold start. In `drop`, one machine's slow calls spent 65 of their 130 ms in the client, waiting for room in a window.
The slowest calls of an opening were too few to be traced.

## The cause

21 servers with four relays and 20 clients shared ten cores. A home slept 50 µs for each read, and twice that for a write. Each run began `onsale` at its whole rate, with new clients and a timeout of 4 s, and each client logged its reviews.

**The guess was that three seconds of growing queues had set off the refusals.** It was wrong: in 35 of 35 clients that refused, in four runs, the cause was one window's oldest call.
One of them had 5,100 calls queued and was making 13,000 a second, so its queues held 0.4 s of work. But a surge serves the newest call first, and the old ones then follow their keys from one narrow window to the next.
Since a third of its calls were waiting over 40 ms, the overload counted as broad, and every window refused all that had waited so long. Those refusals kept the overload alive for two to four seconds more.

## The gain

One cluster, with the clients in the order old, new, new, old. Each run has its own hot keys. These are the failed calls of a warm-up of 5 s and the next 3 s, in thousands. The machine's other cores were crowded.

| Offered | Old | New | Median after the warm-up, old; new (ms) |
|---|---|---|---|
| 260,000 | 890; 370 | 131; 259 | 468, 247; 1,010, 195 |
| 270,000 | 294; 378 | 45; 150 | 78, 99; 79, 220 |
| 280,000 | 294; 259 | 2; 15 | 116, 87; 52, 71 |

Runs vary much, and a cluster gets better with each, as its ranges have been cut before. The very first, at only 150,000, failed 190,000 calls with the new rule, and 83,000 with the old one on another cluster.
The two conditions were measured only together.

Three cruder rules had three runs each at 260,000, on another cluster, whose first runs were again its worst.

| Rule | Failed calls |
|---|---|
| The old one | 556,305; 1,027; 42,419 |
| Old calls never make an overload | 258,993; 0; 0 |
| That, and a surge serves its oldest call first | 0; 237; 0 |
| Old calls make an overload only in their own window | 363; 0; 0 |

None was kept. With short timeouts, each would let a lasting overload refuse slowly, or begin anew after every move.
