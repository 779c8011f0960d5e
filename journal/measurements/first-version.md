# The first version's capacity

Later versions are measured against the tag `first-version`, commit `f51ae8cc6fd27be1b3863a9fed0b3f591250dea3`.
Nothing was tuned for this measurement.

| `onsale`, 20 million keys, 12 servers | Capacity, operations a second |
|---|---|
| 2 ms round trip, 100 clients, p99 within 50 ms | **103,163 and 107,730**, in two runs |
| No delay, 20 clients, p99 within 10 ms | **None confirmed**, in three runs that were cut short. Nine confirmations, from 95,761 to 237,842, were served in full and broke the limit |

## How

One virtual machine of 32 cores (AMD EPYC) that ran nothing else, on a shared host. Servers had cores 0 to 11 and clients the rest.
All servers shared one ext4 disk, where a lone synced write of 4 KiB took 0.22 to 0.34 ms. Compare another version only on the same
machine, in turn with this one.

```sh
git checkout first-version
search="--find-capacity --step-seconds 4 --seconds 65 --history history"
scripts/measure $search --clients 20  --p99-ms 10 --rate 200000              # runs 1, 3 and 5
scripts/measure $search --clients 100 --p99-ms 50 --rate 250000 --rtt-ms 2   # runs 2 and 4
```

Each run had a new cluster and a new seed. We had the machine for 25 minutes, and allowed a run 345 s. That was a wrong guess: we
expected one or two confirmations a run, and at 10 ms four were not enough. Run 5 got the last 145 s or so, and a sixth never began.

## With a 2 ms round trip

| | Run 2 | Run 4 |
|---|---|---|
| Seed | 930074295 | 287888786 |
| **Capacity** | **103,163** | **107,730** |
| Lookup p50, p99, p99.9, maximum (ms) | 4.7, 15.7, 23.3, 35.9 | 4.4, 13.8, 21.8, 35.9 |
| Scan | 4.7, 15.9, 23.6, 34.9 | 4.4, 13.8, 21.8, 34.1 |
| Write | 9.5, 30.0, 42.5, 58.3 | 10.2, 25.1, 38.9, 56.2 |
| Slowest as an event opened (ms) | 44.5 | 44.0 |
| Rows a second; writes that changed something | 825,661; 50% | 862,803; 50% |
| CPU for each operation, servers and clients (µs) | 54.0, 65.5 | 51.8, 62.2 |
| Servers' packets for each operation, in and out | 1.04, 0.88 | 1.05, 0.94 |
| Servers' bytes for each operation, in and out | 99, 284 | 99, 286 |
| Errors; wrong answers; audited calls checked | 0; 0; 42,675 | 0; 0; 44,018 |
| Fullest server's keys over the mean | 1.02 | 1.01 |
| Load, then the wait for the keys to spread (s) | 7.8, 4 | 7.9, 6 |

Every step, in order, with the worst kind's p99 in ms. Those in bold failed.

| Run | Steps of 4 s | Confirmations of 65 s |
|---|---|---|
| 2 | **250,000** (4,325; served 199,321), **125,000** (51.7), 62,500 (17.9), 88,388 (22.5), 105,112 (28.2), 114,625 (39.4), **119,700** (94.2) | **114,625** (53.2, writes), **108,894** (41.0; writes late in 6 of 63 seconds), 103,163 (30.0) |
| 4 | **250,000** (153.6; served in full), **125,000** (50.7), 62,500 (31.2), 88,388 (17.7), 105,112 (31.5), 114,625 (27.7), 119,700 (34.3) | **119,700** (49.7; writes late in 10 of 63), **113,715** (59.9, writes), 107,730 (25.1) |

## With no delay

No finished step had an error or a wrong answer, and each served what was offered. But a run that is cut short does not check its audit
history, or report CPU and latency by kind. A lower rate may well pass: these runs do not show that there is no capacity.

| Run | Steps of 4 s |
|---|---|
| 1 | 200,000 (8.7), **400,000** (11.8), **282,843** (10.2), 237,842 (9.2), **259,368** (9.7), **248,372** (9.7) |
| 3 | **200,000** (10.1), 100,000 (9.0), 141,421 (8.8), 168,179 (9.0), **183,401** (8.8), **175,625** (9.7) |
| 5 | **200,000** (9.7), **100,000** (8.7), 50,000 (6.7), 70,711 (7.3), 84,090 (7.7), 91,701 (7.7), 95,761 (7.7) |

Writes failed each of those in bold; where p99 is under 10 ms, by being late in one or two of the four seconds. Of a confirmation's
63 seconds without an opening, three may be late. The report names only the first rule broken, and tries lookups first.

| Run | Confirming | Worst p99 (ms) | What broke the limit |
|---|---|---|---|
| 1 | 237,842 | 13.7 | Lookups late in 8 seconds |
| 1 | 225,950 | 19.2 | Lookups late in 14 |
| 1 | 214,058 | 15.0 | Lookups late in 8 |
| 1 | 190,274 | 14.0 | Lookups late in 6 |
| 3 | 168,179 | 11.5 | Lookups late in 4 |
| 3 | 159,770 | 11.5 | Lookups late in 4 |
| 3 | 151,361 | 11.3 | Writes' p99 |
| 3 | 134,543 | 11.8 | Writes' p99 |
| 5 | 95,761 | 8.8 | Writes late in 8 |

## What seems to limit it

How busy each core was comes from `/proc/stat`, over 20 s near the end of each run. Nothing was profiled, so the causes are guesses.

- **With 100 clients, one server.** The busiest server's core was 100% busy in both runs, and the median one under 40%. Nothing is cut by
  load, and hardly anything is fetched, so one home answers for the hottest event. Only 36 to 42 of those 100 points were user time:
  with about a packet in and a packet out for each operation, the kernel takes the rest. The servers together do about 19,000 operations
  for each CPU-second.
- **With 20 clients, the tail, and not the CPU.** The busiest server was 52 to 72% busy, and 400,000 a second were served for 4 s.
  Writes' p99 is close to the limit at any rate: 6.7 ms at 50,000, and 11.8 at 400,000. So a small disturbance fails a second, and the
  search ends almost anywhere: at 237,842, 168,179 and 95,761. A lone sync is far quicker than that, so the wait is probably for turns,
  and for twelve logs on one disk.
- **Something holds up lookups now and then.** They need no disk, yet were late in 4 to 14 seconds of each confirmation from 159,770
  up, and were never what failed a short step without delay. Checkpoints, due every 30 s, are the first suspect.
- **One client core is unlike the others.** Core 31 was 38 to 86% busy while the other clients' were 6 to 31%. On a like machine it takes
  every interrupt from the disk. It runs a twentieth of the clients, enough to move a p99.
