# Few waits, and all of them fixed

A process [waits on purpose](../src/flow/batching.h) in two ways. A busy loop takes turns of 0.5 ms, or of a third of the cluster's gap, up to 2 ms.
A link keeps the one gap that the planner publishes, which is zero while packets are cheap.
Only a client that is short of cores stretches the gap, on its own links, by twice its machine's delay and up to 10 ms.
A congested server marks reads and writes alike, after two turns of 10 ms, and a window keeps room for three times what it has out.
This replaced [waits that each process priced for itself](replaced/batching.md), which commit 44c0591 has.

## The problem

The priced gaps knew no limit of latency, so they grew while servers were 40% idle. At 850,000 a second on one machine a lookup's median was 14 ms, where 72a7bf6 had 2.1.

## The waits

All figures are from single runs of 3 to 6 s with 2 million keys, on a machine that was also building. Trust the medians more than p99. Pairs are lookup / write, in ms.
The new builds also have unlogged losing writes and witnessed reads, so the waits were not measured by themselves.

| `onsale` | Code | p50 | p99 |
|---|---|---|---|
| 8 servers, 7 clients, `route`, 900,000 | 72a7bf6 | 2.4 / 5.3 | 11 / 17 |
| | Fixed waits | 2.1 / 2.8 | 8.6 / 11 |
| The same at 1.8M | 72a7bf6 | 7.6 / 13 | 65 / 76 |
| | Fixed waits | 2.7 / 3.6 | 16 / 19 |
| 12 servers, 20 clients, 850,000 | All of this entry | 1.7 / 2.8 | 7.6 / 10.6 |
| 8 servers, idle | All of this entry | 0.41 / 0.93 | 1.8 / 2.8 |

With 200 clients at 500,000 and a round trip of 2 ms, the gap decides. None met the aim of a median of 10 ms.

| Gap | Lookup p50 | p99 | A client's CPU for a call, µs | Clients' packets for a call |
|---|---|---|---|---|
| The planner's choice at 2d80d7c | 18.6 | 26 | 14.8 | 0.08 |
| 2 ms | 11.2 | 19 | 15.5 | 0.20 |
| 1 ms | 10.7 | 21 | 20.6 | 0.36 |

A third of a gap for a turn was chosen by argument. A wake-up is dear on a fleet, but a relayed call waits for up to six turns.
The rule by which a silent peer got ever fewer packets is gone. Windows still bound what is sent to such a peer.

## Why writes starved near capacity

A congested home marked only the kind of call that took more of its time, and counted the entries that it applied for other homes as writes. So writes' windows could narrow to four calls while unmarked reads kept the home congested.
Just over capacity, reads then had a median of 22 ms and writes of 559. We found this cause by reading the code, and did not repeat that run.

| 3 servers, 11 clients, `route`, offered 1.4M | Served | Retries for a call |
|---|---|---|
| One kind marked | 502,000 | 0.13 |
| Both marked, with room in the windows | 717,000 | 0 |

Marking both had a price that we had not foreseen. A call that queues is prepared twice, and costs its client about 4.3 µs in place of 2.6. In one run at 1.8M, seven clients fell behind and stayed there, with a median of 127 ms.
The threshold went from 6 ms to 10, and the next run had 2.4 ms. That makes the trap rarer, and does not remove it: a cheaper queue would.

## Overload

Three servers under `adaptive` were offered 350,000, then 2.1M for 9 s. They served 1.3 to 1.7M, with half of the calls answered from clients' mirrors, and were normal 3 s after it ended.
But about half a million calls were waiting throughout, and the median of the whole run was 0.4 s, so the excess was not refused quickly. In the run above, writes got about half of their share.
