# A few old calls are no overload

**Decision.** A [window](../src/client/windows.h) whose oldest call has used three quarters of its timeout is overloaded only if its queue would also take that long to serve.
Other windows refuse early only if such windows meet a third of the client's calls, or after three seconds of growing queues, towards which queues that stand beside refusals count a quarter.
In nine cold starts near the capacity of slowed servers, clients with this rule failed 80,000 calls, and clients with the old one, running beside them, 569,000.
The calls that are no longer refused wait, so the queues last longer, and a lasting overload may take some seconds more to be refused everywhere. The first seconds of a cold start still fail calls that reach their timeouts.

## What failed on the fleet

These are from each client machine's results on [the second fleet](measurements/fleet-with-page-files.md). Nothing sampled the servers during a warm-up, or the clients' windows at all.
A warm-up there has new clients, the whole rate at once, and four cold events with 90% of the traffic.

| Failed | Where and when | How |
|---|---|---|
| 8,343 at 7.5M | At five machines, all in the 3 s after the warm-up | Refused as overloaded. At the two machines that were read in full, within 0.63 s of a timeout of 4 s |
| 459,977 in its warm-up | 455,230 at five machines, of which three lost under 0.1 cores to their hosts | The examples are refusals and timeouts |
| 85,370 beside a paused leader | At one machine that lost 2.4 cores, at about one client's rate, for 8 s. Its calls ended up to 12.6 s after they were due | The benchmark itself was behind |
| The other 4,835 of that run | At ten machines, all in the 3 s after the warm-up | Refused as overloaded. At two machines, within 0.5 s |
| 502,973 in its warm-up | 471,632 at five machines that lost 1.0 to 2.4 cores | Refusals and timeouts |
| 26,713 in the next warm-up | All at the machine that had failed 85,370, which now lost 2.6 cores | The same, and the benchmark was behind |

So the rate of 7.5M failed only by the end of its cold start. In `drop`, one machine's slow calls spent 65 of their 130 ms in the client, waiting for room in a window.
The slowest calls of an opening were too few to be traced.

## The cause

21 servers with four relays and 20 clients shared ten cores. A home slept 50 µs for each read, and twice that for a write. Each run began `onsale` at its whole rate, with new clients and a timeout of 4 s, and each client logged its reviews.

**The guess was that three seconds of growing queues had set off the refusals.** It was wrong: in 35 of 35 clients that refused, in four runs, the cause was one window's oldest call.
One of them had 5,100 calls queued and was making 13,000 a second, so its queues held 0.4 s of work. But a surge serves the newest call first, and the old ones then follow their keys from one narrow window to the next.
Since a third of its calls were waiting over 40 ms, the overload counted as broad, and every window refused all that had waited so long. Those refusals kept the overload alive for two to four seconds more.

## The first rule

It had the two conditions, and did not count standing queues. One cluster, with the clients in the order old, new, new, old. Each run has its own hot keys. These are the failed calls of a warm-up of 5 s and the next 3 s, in thousands. The machine's other cores were crowded.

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

None was kept. By argument, with short timeouts each would let a lasting overload refuse slowly, or begin anew after every move.

On the third fleet, with this rule among many other changes, the warm-ups at 6M and 7.5M failed no call. One at 9M failed 5,091, and 7,152 more in the next five seconds.

## What it cost a lasting overload

The same servers were offered 600,000 or 700,000 for 15 s, and served 300,000 to 450,000. With the first rule, the refusals in a few windows stopped the growth of the whole, so the overload never became broad.
From its eighth second about 200,000 calls were in flight, where the old rule had 100,000 in two runs of three. **Neither rule refused within 200 ms there:** the slowest refusal of a second took 0.7 to 5 s, with clients that were short of cores.

Counting standing queues in full cured that (80,000 and 120,000 in flight, against 90,000 and 160,000), but lost the gain: six cold starts failed 748,000 calls, and six with the old rule 426,000.
Hot sets differ too much for such runs to tell. So the rules were then run at once, with a third of the clients each. A client that refuses leaves room for the others, so this flatters the patient rules.

| Failed calls, in thousands | The old rule | Standing queues do not count | They count in full | **They count a quarter** |
|---|---|---|---|---|
| Twelve cold starts | 762 | 259 | 581 | |
| Fewer than the old rule in | | 11 | 8 | |
| Nine more | 569 | 147 | | **80** |
| Fewer than the old rule in | | 6, and more in 2 | | **7, and more in 1** |
