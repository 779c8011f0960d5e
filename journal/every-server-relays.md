# In a small cluster every server relays

**Decision.** The planner wants about the square root of the clients as relays. If the cluster has no more servers than that, all of them relay, and so all lead too.
Their gap is three times as long as a pure relay would need, up to 5 ms.
In any cluster, the gap becomes 8 ms while the median leader or relay is over 75% busy, until both have been under 55% for ten seconds.
Only after that do relays get company, at 85% and by a quarter. They used to at 60%, and by half.

## The problem

With flat calls, six servers of one core bore 537,000 calls a second of `onsale`, from 100 clients and with 100 million keys. The planner made three of them relays, with a gap of 3.5 ms. Those led nothing, and were the first to be full.
On [a fleet](measurements/fleet-with-flat-calls.md) it raised the relays from 22 to 30 in every overload, which put relays beside leaders and added links at every home. Twenty relays and a gap of 8 ms halved the failures there.

## Where six cores go

Shares of a core at 645,000 calls a second, from the differences between servers in one run.

| Work | At each server | In all |
|---|---|---|
| Following, cold keys and syncs, in the loop | 0.45 | 2.7 |
| Checkpoints and the other threads | 0.1 to 0.14 | 0.7 |
| Relaying, at 1.8 µs a call | | 1.15 |
| Serving hot calls, at 0.9 µs | | 0.6 |

So relaying is twice the work of the homes, and the largest part that placement can share out.

## The options

Single runs of 5 s, each after a restart, on a machine of 32 cores that ran nothing else. Three runs in which its host took much time are left out, and it took a little in the first two rows. A cell has p50, p99 and failed calls.

| Relays, and the gap | At 645,000 | At 774,000 | Busy at 774,000 |
|---|---|---|---|
| Three that mostly lead nothing, 3.5 ms | 111, timed out, 27,000 | 1,104, timed out, 1.7M | 0.87 to 0.98 |
| Two that lead, 5 ms | 102, 1,484, 63 | 1,261, timed out, 1.6M | Relays 1.0, others 0.6 to 0.75 |
| Three that lead, 5 ms | 33, 152, 0 | 237, timed out, 299,000 | Relays 1.0, others 0.8 |
| **Six, 5 ms** | 34, 230, 0 | 135, 1,551, 6,500 | 0.92 to 1.0 |
| Six, 5 ms, lending only above 0.75 | 95, 1,695, 116 | 171, timed out, 221,000 | 0.91 to 1.0 |
| None, 5 ms | 43, 164, 0 | 87, 1,338, 6,700 | 0.91 to 0.99 |
| None, 15 ms | 40, 168, 0 | 79, 1,299, 0 | 0.81 to 1.0 |

Going direct with a long gap costs the servers about as much as six relays do, and failed more gently. But it costs each client 10 to 13 µs a call and not 7, its median is nearer to 50 ms, and its packets grow with the clients times the servers.
With 10 million keys and three relays, 900,000 failed at a gap of 5 ms and was borne at 8, with a median of 38 ms. A gap of 10 ms added too much to the median.
