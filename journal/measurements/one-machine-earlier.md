# Earlier runs on one machine

[Later runs on quiet machines](figures-of-0.2.0-on-one-machine.md) replace these.

**These runs do not establish the capacity of any of the three.** The machine was shared with builds and simulations at the
lowest priority, on the same cores and disk, and even at low rates every system's p99 was mostly 5 ms or more, half of the limit.
They are also short, and from before the work on [a write's latency](../one-machine.md). They do show CPU for each
operation, and how much each system carries at a p99 near the limit.

| `onsale` | roamtree | etcd 3.4.23 | Redis 7.0.15 |
|---|---|---|---|
| Replicas, keys | 3, 20 million | 3, **1 million** | **1**, 20 million |
| Capacity by one short search, confirmed for 20 s | 95,623 | none | 45,255 |
| Highest fixed rate within the limit for 10 s, in each round | none, 100,000, none | none | 80,000, 60,000, none |
| Highest rate with every p99 under 20 ms, in each round | 1,200,000 (the highest tried), 1,500,000 (likewise), 600,000 | 20,000 (the highest tried), 16,000, 8,000 | 120,000, 60,000, none |
| Operations for a server CPU-second, at those rates | 153,000, 178,000, 88,000 | 2,800, 2,500, 1,600 | 131,000, 11,000 (I/O threads) |

By the rule for capacity, the aim of 3 times Redis's was **not reached** (2.1 times in the search, and 1.25 by the best fixed rates),
and etcd gives no ratio. What
held roamtree back was its writes' p99, which lay between 8 and 15 ms all the way from 100,000 to 900,000 a second. The 20 ms row was
chosen after the runs, and is not a capacity. The aim of 60,000 operations for a CPU-second was met in every fixed-rate run from 300,000 a
second up, none of them within the limit, and not below: a turn costs much the same however little it does. No run had a wrong answer.

FoundationDB and TiKV were not run: Debian 12 has neither. FoundationDB *publishes*
21,000 operations a second for a core, on another workload.

## How

A virtual machine with 32 cores (Intel Xeon, family 6, model 207), 125 GiB, Linux 7.3, and one ext4 disk whose sync takes 0.3 ms.
Servers had cores 0 to 11 (12 roamtree servers, or three etcd members, or one Redis), and 20 clients the others, all at `nice -20`.
After the search, all also asked the scheduler for a slice of 0.3 ms, to be woken sooner. The load average includes the run's own.
The search is of commit `e72b361`, and the rest of `4d6210e`. [How the peers were set up](peers.md);
every run's summary is in [the search](../../docs/results/one-machine-search.jsonl), [the fixed rates](../../docs/results/one-machine-rates.jsonl),
[wide records](../../docs/results/one-machine-wide.jsonl) and [large data](../../docs/results/one-machine-large-data.jsonl). Latencies are lookup / scan / write.

```sh
C="scripts/compare-peers --etcd-keys 1000000 --etcd-leader-only"
$C --find-capacity --step-seconds 3 --seconds 20 --roamtree-rate 500000 --etcd-rate 16000 --redis-rate 80000
$C --seconds 10 --warmup 2 --roamtree-rate 100000 200000 600000 1500000 --etcd-rate 8000 16000 20000 \
   --redis-rate 60000 80000 100000
```

## The search

One round, as it took ten minutes. etcd passed a 3 s step at 22,627 a second, then failed all eight confirmations down to 5,657;
at 12,445 its p99 over the whole 20 s was 7.6 ms, but over the limit in 6 of the seconds. Redis passed 3 s at 113,137.
These are the last steps:

| System | Offered/s | p50 ms | p99 ms | Served within the limit | Ops for a server CPU-second | Load average |
|---|---|---|---|---|---|---|
| roamtree | 95,623 | 0.9 / 0.9 / 1.7 | 4.9 / 4.9 / 7.2 | **yes** | 20,683 | 39 |
| etcd | 5,657 | 1.0 / 1.1 / 1.2 | 5.8 / 5.8 / 5.9 | no: scan p99 in 3 of 20 seconds | 1,339 | 27 |
| redis | 45,255 | 2.1 / 2.1 / 2.1 | 6.6 / 6.6 / 6.7 | **yes** | 54,422 | 25 |

## Fixed rates

Three rounds of roamtree, etcd and Redis in turn, each started and loaded afresh. Round 2 gave the peers their other promising
settings: etcd with reads on all members and `GOMAXPROCS=4`, and Redis with six I/O threads, which spin.

**roamtree**

| Round | Offered/s | p50 ms | p99 ms | Served within the limit | Ops for a server CPU-second | Load average |
|---|---|---|---|---|---|---|
| 2 | 100,000 | 1.2 / 1.2 / 2.4 | 5.4 / 5.4 / 8.2 | **yes** | 25,016 | 24 |
| 3 | 100,000 | 1.4 / 1.4 / 3.1 | 6.0 / 6.0 / 9.3 | no: write p99 in 3 of 10 seconds | 22,190 | 36 |
| 2 | 200,000 | 2.8 / 2.8 / 4.7 | 6.3 / 6.3 / 9.2 | no: write p99 in 1 of 10 seconds | 50,677 | 26 |
| 3 | 200,000 | 3.5 / 3.5 / 5.8 | 7.6 / 7.6 / 11.4 | no: p99 | 42,733 | 35 |
| 1 | 300,000 | 1.8 / 1.9 / 4.2 | 5.2 / 5.2 / 12.0 | no: p99 | 62,563 | 24 |
| 1 | 500,000 | 2.0 / 2.0 / 5.8 | 5.4 / 5.4 / 10.8 | no: p99 | 100,957 | 26 |
| 2 | 600,000 | 2.2 / 2.2 / 6.0 | 6.4 / 6.5 / 11.1 | no: p99 | 118,500 | 26 |
| 3 | 600,000 | 2.3 / 2.3 / 6.8 | 7.2 / 7.2 / 13.2 | no: p99 | 87,757 | 37 |
| 1 | 700,000 | 2.2 / 2.2 / 6.5 | 5.9 / 6.0 / 12.3 | no: p99 | 116,556 | 28 |
| 1 | 900,000 | 2.1 / 2.1 / 6.5 | 4.9 / 5.0 / 14.8 | no: p99 | 133,662 | 28 |
| 1 | 1,200,000 | 2.5 / 2.5 / 7.2 | 6.8 / 6.9 / 16.6 | no: lookup p99 in 1 of 10 seconds | 153,117 | 32 |
| 2 | 1,500,000 | 2.8 / 2.8 / 7.6 | 8.6 / 9.0 / 19.7 | no: lookup p99 in 1 of 10 seconds | 178,181 | 26 |
| 3 | 1,500,000 | 4.5 / 4.7 / 11.5 | 200.7 / 200.7 / 221.2 | no: 42921 errors | 151,283 | 41 |

The errors were refusals for overload.

**etcd**

| Round | Offered/s | p50 ms | p99 ms | Served within the limit | Ops for a server CPU-second | Load average |
|---|---|---|---|---|---|---|
| 1 | 8,000 | 1.1 / 1.1 / 1.2 | 4.9 / 5.3 / 5.6 | no: lookup p99 in 2 of 10 seconds | 1,668 | 29 |
| 2 | 8,000 | 1.5 / 1.5 / 1.2 | 5.3 / 5.6 / 3.3 | no: lookup p99 in 1 of 10 seconds | 1,557 | 22 |
| 3 | 8,000 | 1.3 / 1.3 / 1.4 | 9.3 / 8.7 / 8.1 | no: lookup p99 in 2 of 10 seconds | 1,589 | 39 |
| 1 | 12,000 | 1.5 / 1.6 / 1.5 | 36.4 / 38.9 / 33.8 | no: p99 | 2,160 | 27 |
| 1 | 16,000 | 1.7 / 1.8 / 1.6 | 18.2 / 21.0 / 14.1 | no: p99 | 2,540 | 27 |
| 2 | 16,000 | 2.8 / 2.9 / 1.8 | 11.8 / 11.4 / 4.3 | no: p99 | 2,475 | 24 |
| 3 | 16,000 | 2.3 / 2.5 / 2.1 | 64.5 / 84.0 / 47.6 | no: p99 | 2,337 | 36 |
| 1 | 20,000 | 2.1 / 2.3 / 1.9 | 6.8 / 7.9 / 5.6 | no: lookup p99 in 2 of 10 seconds | 2,818 | 27 |
| 2 | 20,000 | 3.3 / 3.4 / 2.1 | 27.6 / 28.7 / 4.9 | no: p99 | 3,001 | 23 |
| 3 | 20,000 | 3.1 / 3.3 / 2.7 | 93.2 / 121.9 / 70.7 | no: p99 | 2,663 | 34 |

**Redis**

| Round | Offered/s | p50 ms | p99 ms | Served within the limit | Ops for a server CPU-second | Load average |
|---|---|---|---|---|---|---|
| 2 | 60,000 | 2.3 / 2.3 / 2.3 | 5.1 / 5.1 / 5.1 | **yes** | 10,937 | 20 |
| 3 | 60,000 | 4.3 / 4.3 / 4.3 | 25.3 / 25.3 / 25.6 | no: p99 | 88,545 | 72 |
| 1 | 80,000 | 2.2 / 2.2 / 2.2 | 7.2 / 7.2 / 7.2 | **yes** | 95,494 | 19 |
| 2 | 80,000 | 3.6 / 3.6 / 3.6 | 22.3 / 22.8 / 22.8 | no: p99 | 13,660 | 20 |
| 3 | 80,000 | 7.0 / 7.0 / 7.0 | 24.8 / 24.6 / 24.8 | no: p99 | 94,480 | 80 |
| 1 | 100,000 | 3.2 / 3.2 / 3.2 | 16.9 / 16.9 / 16.6 | no: p99 | 113,998 | 18 |
| 2 | 100,000 | 10.5 / 10.5 / 10.5 | 63.5 / 63.5 / 63.0 | no: p99 | 17,240 | 26 |
| 3 | 100,000 | 50.2 / 50.7 / 50.2 | 385.0 / 385.0 / 385.0 | no: p99 | 108,551 | 85 |
| 1 | 120,000 | 4.3 / 4.4 / 4.4 | 17.2 / 17.4 / 17.4 | no: p99 | 130,602 | 17 |
| 1 | 140,000 | 9.2 / 9.2 / 9.2 | 69.6 / 69.6 / 69.6 | no: p99 | 144,445 | 17 |

## Wide records

roamtree, 20 million keys of 48 bytes with values of 100, 10 s at each rate.

| Offered/s | p50 ms | p99 ms | Served within the limit | Ops for a server CPU-second | Load average |
|---|---|---|---|---|---|
| 100,000 | 1.5 / 1.5 / 3.6 | 4.5 / 4.7 / 7.8 | no: write p99 in 1 of 10 seconds | 21,900 | 19 |
| 300,000 | 4.2 / 4.2 / 7.7 | 9.0 / 9.0 / 13.7 | no: lookup p99 in 2 of 10 seconds | 52,411 | 20 |
| 600,000 | 3.2 / 3.4 / 7.9 | 9.3 / 9.6 / 16.9 | no: lookup p99 in 2 of 10 seconds | 75,047 | 21 |

## Four times as much data as memory

120 million keys take 11,700 to 12,300 MiB of disk, logs included. After the load, the servers were restarted with nothing in the page
cache, inside one memory cgroup of 3,000 MiB for all twelve (with the script's flags of the time, `--memory-mib 250 --roamtree-flags="--cache-mib 32"`). It stayed full,
there were 1.15 million major faults, and nothing was killed. The host may have cached the virtual disk. 12 s at each rate:

| Offered/s | p50 ms | p99 ms | Served within the limit | Ops for a server CPU-second | Load average |
|---|---|---|---|---|---|
| 100,000 | 2.2 / 2.2 / 4.6 | 9.3 / 9.3 / 12.8 | no: lookup p99 in 1 of 12 seconds | 22,250 | 96 |
| 100,000 | 3.1 / 3.1 / 5.4 | 10.4 / 10.5 / 14.1 | no: p99 | 21,176 | 101 |
| 50,000 | 2.4 / 2.4 / 4.5 | 7.9 / 8.0 / 11.3 | no: p99 | 14,878 | 113 |
| 200,000 | 3.8 / 3.8 / 7.2 | 9.9 / 10.0 / 19.2 | no: lookup p99 in 6 of 12 seconds | 34,922 | 121 |

So **it is not shown that hot keys stay within the limit**. Reads were at about the limit and writes over it, but the machine was
at its busiest, and the percentiles include the tenth of operations that go to cold keys. Two earlier attempts:

- **Loading under a limit of 256 MiB a server, with `--cache-mib 64`, got nine of the twelve servers killed** for lack of memory, at
  13 million keys. `--cache-mib` does not bound changed nodes and log entries that await a checkpoint, which may reach 128 MiB each.
  In the runs above, too, the heaps grew from 111 to 206 MiB a server, and squeezed the page cache.
- Moving running servers into their cgroups left about 100 MiB of each uncounted, and the limit was never reached. Those runs
  (20,000, 50,000 and 100,000 a second; write p99 5.8, 5.1 and 10.1 ms) show only a cold page cache.

### Again, with `--memory-mib`

```sh
RUN_SECONDS=30 scripts/measure-large-data --results FILE
```

Each of twelve servers was held to 256 MiB by the kernel, page cache included, from before the load, and given `--memory-mib 192`.
With 144 million keys each took 1,150 MiB of disk, logs included. **None was killed, and there was no error or wrong answer.**
Afterwards they had 92 to 115 MiB of their own, and over 50,000 major faults each. **The latency is still not shown to be within the limit**: another
cluster was being measured on the same cores, and small records with no limit did little better. All at 120,000 a second:

| | Commit | p50 ms | p99 ms | Load average |
|---|---|---|---|---|
| Wide records | 8a7a191 | 1.7 / 1.8 / 4.7 | 23.3 / 23.6 / 26.6 | 80 |
| Wide records | 21323f9 | 1.7 / 1.7 / 4.5 | 21.2 / 21.5 / 23.6 | 69 |
| Four times memory | 8a7a191 | 1.9 / 1.9 / 5.6 | 30.0 / 30.2 / 37.9 | 114 |
| Four times memory | 21323f9 | 1.9 / 1.9 / 5.0 | 22.0 / 22.3 / 42.0 | 91 |
| Neither, for 10 s | 21323f9 | | 15.7 / 15.6 / 21.0 | 85 |

## Against the first version

On `onsale` with 100 clients, a 2 ms round trip and a limit of 50 ms, **the new version confirmed 610,684 operations a second, and the
first 169,101: 3.6 times as much. That is one search of each, so the ratio is rough.** The second search of each ran out of time
with nothing confirmed. The first version failed 65 s at 217,561 and above; the new one failed at 687,020 and above.

Old is the tag `first-version` (`f51ae8c`), and new is `c863612`, each with its own benchmark program. They ran in turn, each time
with a new cluster (12 servers, 20 million keys) and a new seed. The machine is not the one above: a virtual machine of 32 cores
(AMD EPYC, Linux 6.18) that ran nothing else, on a shared host, with one ext4 disk whose sync takes 0.2 to 0.3 ms.
On another of its kind the old version [confirmed 103,163 and 107,730](first-version.md), so do not compare across machines.

```sh
M="scripts/measure --clients 100 --rtt-ms 2 --p99-ms 50 --seconds 65"
$M --find-capacity --step-seconds 3 --rate 105000   # old: runs 1 and 3
$M --find-capacity --step-seconds 3 --rate 700000   # new: runs 2 and 4
$M --rate 217561                                    # old: run 5
$M --rate 900600                                    # new: run 6
```

Runs 3 and 4 were stopped after 325 and 307 s, in their fourth confirmation, and so have no audit, CPU or latency by kind.
By a rule set beforehand, the next run of each was then at 85% of its last failed confirmation.

| | 1, old | 2, new | 5, old | 6, new |
|---|---|---|---|---|
| Seed | 950766530 | 484443879 | 119361003 | 808312396 |
| Offered a second, for 65 s | **169,101** | **610,684** | 217,561 | 900,600 |
| Within the limit | **yes** | **yes** | no: write p99 | no: lookups late in 10 of 63 seconds, and write p99 |
| p50 ms | 4.7 / 4.7 / 10.9 | 10.1 / 10.2 / 15.6 | 6.7 / 6.7 / 15.0 | 12.4 / 12.7 / 25.9 |
| p99 ms | 14.3 / 14.3 / 27.4 | 26.6 / 26.9 / 36.9 | 37.4 / 37.4 / 69.6 | 46.6 / 47.1 / 72.7 |
| p99.9 ms | 24 / 24 / 46 | 145 / 147 / 154 | 68 / 69 / 122 | 139 / 145 / 172 |
| Slowest, ms; and as an event opened | 63; 60 | 954; 288 | 156; 92 | 689; 1,348 |
| CPU for each operation, servers and clients (µs) | 42.3, 52.0 | 16.8, 19.7 | 28.1, 37.8 | 12.6, 18.6 |
| Servers' packets for each operation, in and out | 0.97, 0.85 | 0.32, 0.40 | 0.82, 0.60 | 0.32, 0.30 |
| Servers' bytes for each operation, in and out | 95, 281 | 319, 506 | 90, 274 | 137, 325 |
| Errors; wrong answers; audited calls | 0; 0; 23,770 | 0; 0; 228,125 | 0; 0; 21,615 | 0; 0; 59,788 |

**What is worse.** Each at its capacity, the new version's reads take twice as long at the median, its slowest operation took
nearly a second against 63 ms, and its servers handle more bytes for each operation. Above a million a second it had errors in every
confirmation. CPU for an operation falls with the rate in both, so that row does not compare like with like.

Every step of the searches, in order, with the worst kind's p99 in ms. Those in bold failed.

| Run | Steps of 3 s | Confirmations of 65 s |
|---|---|---|
| 1, old | 105,000 (24.8), **210,000** (59.9), 148,492 (30.0), **176,588** (50.2), 161,932 (37.4), 169,101 (28.9) | 169,101 (27.4) |
| 2, new | 700,000 (43.0), **1,400,000** (213.0; 2,084 errors), **989,949** (53.3), **832,445** (48.1), 763,355 (41.0), **797,152** (48.1) | **763,355** (60.9), **725,187** (49.7; writes late in 23 of 63 seconds), **687,020** (41.5; in 8), 610,684 (36.9) |
| 3, old | 105,000 (12.4), 210,000 (34.3), **420,000** (133.1), **296,985** (84.0), 249,734 (43.5), 272,337 (33.3), 284,394 (26.9) | **284,394** (77.8), **270,174** (120.8), **255,955** (141.3); the next was stopped |
| 4, new | 700,000 (31.5), **1,400,000** (63.0), 989,949 (44.5), 1,177,255 (36.9), **1,283,806** (59.9), **1,229,377** (68.6) | **1,177,255** (74.8; 7,530 errors), **1,118,392** (84.0; 108,860 errors), **1,059,530** (143.4; 76,329 errors); the next was stopped, already with 21,856 errors |

The host was not steady: the machine's cores waited for it 112 s in all in each of runs 1 and 2 and 106 s in run 6, but under 5 s in
the others. Short steps reached 1.5 to 1.7 times as far in the quiet searches, for both versions.

### With no hot keys, at a low rate

**Here the new version costs more CPU: 20% more in the servers and 67% more in the clients**, by the medians. Its latency is lower.
The same two commits in turn, on a fresh machine of the same kind, with no delay. No run had an error or a wrong answer.

```sh
scripts/measure --workload uniform --clients 20 --rate 100000 --seconds 10
```

| Run | Seed | p50 ms | p99 ms | Within 10 ms | CPU for each operation, servers and clients (µs) |
|---|---|---|---|---|---|
| 1, old | 224448517 | 2.9 / 2.9 / 6.3 | 4.4 / 4.4 / 11.0 | no: write p99 | 43.0, 25.3 |
| 2, new | 609144441 | 1.5 / 1.5 / 3.9 | 2.5 / 2.5 / 7.4 | **yes** | 48.8, 40.9 |
| 3, old | 417130965 | 2.8 / 2.8 / 6.0 | 4.4 / 4.4 / 10.5 | no: write p99 | 38.7, 24.2 |
| 4, new | 366892926 | 1.5 / 1.5 / 4.0 | 2.6 / 2.6 / 8.2 | no: write p99 in 2 of 10 seconds | 49.5, 41.5 |
| 5, old | 652141175 | 2.9 / 2.9 / 6.1 | 4.4 / 4.4 / 10.5 | no: write p99 | 41.2, 24.8 |
| 6, new | 912109089 | 1.5 / 1.5 / 4.0 | 2.6 / 2.6 / 7.8 | **yes** | 50.3, 42.5 |
