# The figures of 0.2.0 on one machine

**These figures are from before mirrors, windows, batches of writes and [confirmed reads](../bugs/L6-paused-home-reads-stale.md).** They have not been measured again.

With 12 cores for the servers, commit 27c5176 served **850,000 `onsale` operations a second within the 10 ms limit**. No run had a wrong answer.
The first four rows are of [the latest quiet runs](#the-latest-quiet-runs), at 27c5176, and the rest, unless stated, of older commits on other machines. [Later code on a busy machine](#the-latest-runs-on-a-busy-machine) just missed the limit at that rate.

| Aim | Measured |
|---|---|
| 30 times etcd's capacity | **106 times** its 8,000. It failed at 12,000, which would give 71 |
| 3 times Redis's | **12 times** its 70,000. It failed at 90,000 |
| 60,000 operations for a server CPU-second | **117,000** at capacity, and 70,000 at 300,000 a second |
| A gain over the first version | With a 2 ms round trip, **6.3 times**: 750,000 against 120,000. But more CPU at a low rate: 1.8 times on `uniform`, and [once four times](#the-other-workloads) on the `paper` workloads |
| Expiry, TLS and monitoring cost under 5%, with TLS off | With 20 clients, 3% less server CPU. With 100, **21% more**, at a lower latency |
| A million holds gone in 5 s | Side by side, in **1.5 and 1.7 s**. Scattered over the whole index, **missed: 8.5 s** |
| Wide records, and four times memory, within the limit | **Missed:** the writes' p99 was 28.7 ms with the first, and 7.6 ms with the second but late in 4 of 63 seconds (2ddf333, beside idle servers) |

FoundationDB and TiKV were not run: Debian 12 has neither. FoundationDB *publishes* 21,000 operations a second for a core, on another workload.

## The latest runs, on a busy machine

Commit 63e2e0e, on the Xeon below and by the same commands, but **with builds and fault tests on its other 12 cores and the same disk**. No system met the limit at the rate that it had met on the quiet machine, so
these give no capacities. One run of 65 s each, with no error.

| System | Offered/s | p50 ms | p99 ms | Within 10 ms | Operations for a server CPU-second |
|---|---|---|---|---|---|
| roamtree | 850,000 | 2.0 / 2.0 / 4.5 | 7.5 / 7.7 / 10.5 | no: 13 of 63 seconds | 115,424 |
| roamtree | 950,000 | 2.1 / 2.1 / 4.7 | 9.6 / 9.6 / 12.5 | no: 28 of 63 seconds | 126,000 |
| redis | 70,000 | 4.7 / 4.7 / 4.7 | 176.1 / 176.1 / 174.1 | no: p99 | 76,922 |
| etcd | 8,000 | 1.6 / 1.7 / 1.6 | 5.1 / 5.2 / 4.4 | no: 5 of 63 seconds | 1,300 |
| roamtree | 850,000 | 2.1 / 2.2 / 4.7 | 6.8 / 7.0 / 10.6 | no: p99 | 117,374 |
| roamtree, wide records | 120,000 | 1.5 / 1.6 / 4.0 | 3.9 / 4.0 / 124.9 | no: p99 | 22,680 |
| roamtree, four times memory | 120,000 | 1.8 / 1.8 / 4.7 | 7.2 / 7.2 / 20.2 | no: 9 of 63 seconds | 18,842 |
| roamtree, wide records | 120,000 | 1.4 / 1.5 / 3.6 | 3.8 / 3.9 / 26.4 | no: p99 | 23,329 |
| roamtree, four times memory | 120,000 | 1.6 / 1.6 / 4.2 | 4.0 / 4.3 / 12.4 | no: p99 | 21,578 |

To see whether the code or the machine had changed, b14eca1 and 2ddf333 then ran in turn, with a fault test beside them for much of the time. The writes' p99, in ms:

| | b14eca1 | 2ddf333 |
|---|---|---|
| 850,000 a second, 15 s | 8.7, 10.5, 9.5 | 9.7, **117**, 11.1 |
| Wide records at 120,000, 20 s | 5.9, 13.8 | **147**, 6.1 |

Once nothing else ran but about forty idle servers, four more such runs of wide records on 2ddf333 had 5.5 or 5.6 ms, two of them without [kept pages](../stalls.md#pages). But `scripts/measure-large-data` then had
**3.0 / 3.3 / 28.7 ms over 65 s of wide records**, and 3.8 / 4.2 / 7.6 with four times memory, where writes were late in 4 of 63 seconds. The cause was not found, and **a regression is not ruled out**.

Against `first-version`, in turn, once each. `onsale` had 100 clients, a 2 ms round trip and the 50 ms limit, for 65 s. The rest ran at 100,000 a second for 5 s (`shift`: 18). "No" marks a run that was not within its limit.

| Workload | p99 ms, first | p99 ms, new | CPU µs: servers, clients, first | The same, new |
|---|---|---|---|---|
| `onsale`, at 120,000 and 950,000 | 10.5 / 10.5 / 20.0 | 60.4 / 60.4 / 66.6, no | 48.5, 49.4 | 11.6, 17.1 |
| `uniform` | 4.4 / 4.4 / 8.6 | 2.6 / 2.6 / 5.5 | 36.8, 21.5 | 47.9, 37.2 |
| `browse` | 4.4 / 5.7 / 5.4 | 4.6 / 5.2 / 8.4 | 3.6, 17.5 | 4.4, 18.0 |
| `hotkey` | 4.4 / – / 6.0 | 3.2 / – / 9.9, no | 6.6, 13.9 | 7.1, 16.9 |
| `paper80` | 4.4 / – / 6.8 | 2.6 / – / 4.8 | 11.6, 13.1 | 30.0, 29.1 |
| `paper50` | 4.7 / – / 7.9 | 3.6 / – / 12.2, no | 17.3, 14.8 | 42.5, 32.2 |
| `append` | 6.0 / 6.1 / 10.4, no | 6.9 / 6.7 / 18.2, no | 14.4, 15.2 | 13.9, 19.9 |
| `shift` | 4.4 / 5.7 / 6.6 | 2.7 / 2.8 / 5.3 | 6.9, 19.2 | 11.9, 19.8 |

## The latest quiet runs

Commit 27c5176, on a virtual Xeon of 32 cores that ran one measurement at a time, with an occasional small build beside it. Each rate ran once, for 65 s, with
20 clients, 20 million keys (a million for etcd) and 12 cores for the servers. The rates are further apart than the 5% that capacity asks for.
[The summaries](../../docs/results/one-machine-peers.jsonl).

```sh
scripts/compare-peers --seconds 65 --etcd-keys 1000000 --etcd-leader-only --roamtree-rate 850000 --redis-rate 70000 --etcd-rate 8000
```

| System | Offered/s | p50 ms | p99 ms | Within 10 ms | Operations for a server CPU-second |
|---|---|---|---|---|---|
| roamtree | 300,000 | 1.5 / 1.5 / 3.4 | 2.9 / 2.9 / 5.6 | **yes** | 70,011 |
| roamtree | 450,000 | 1.6 / 1.6 / 3.5 | 3.0 / 3.1 / 5.8 | **yes** | 91,953 |
| roamtree | 600,000 | 1.6 / 1.6 / 3.8 | 3.0 / 3.1 / 6.1 | **yes** | 113,903 |
| roamtree | 850,000 | 2.0 / 2.0 / 4.4 | 4.5 / 4.9 / 8.2 | **yes** | 116,621 |
| roamtree | 1,100,000 | 2.5 / 2.6 / 5.2 | 10.8 / 11.0 / 14.0 | no: p99 | 131,587 |
| Redis | 30,000 | 1.1 / 1.2 / 1.2 | 2.5 / 2.5 / 2.5 | **yes** | 44,670 |
| Redis | 50,000 | 1.6 / 1.6 / 1.6 | 3.2 / 3.3 / 3.2 | **yes** | 64,820 |
| Redis | 70,000 | 2.1 / 2.1 / 2.1 | 5.4 / 5.4 / 5.4 | **yes** | 83,243 |
| Redis | 90,000 | 4.9 / 4.9 / 4.9 | 91.1 / 91.1 / 91.1 | no: p99 | 97,017 |
| Redis | 115,000 | 141.3 / 141.3 / 141.3 | 3473.4 / 3473.4 / 3473.4 | no: p99 | 112,426 |
| etcd | 4,000 | 0.8 / 0.8 / 1.0 | 2.8 / 3.6 / 3.2 | **yes** | 1,097 |
| etcd | 8,000 | 1.1 / 1.2 / 1.2 | 2.8 / 2.9 / 2.6 | **yes** | 1,492 |
| etcd | 12,000 | 1.8 / 1.9 / 1.7 | 9.2 / 10.4 / 7.8 | no: 11 of 63 seconds | 1,745 |
| etcd | 17,000 | 2.0 / 2.2 / 1.8 | 6.6 / 7.3 / 5.8 | no: 8 of 63 seconds | 2,300 |

Against the tag `first-version`, in turn. `onsale` had 100 clients, a 2 ms round trip and the 50 ms limit, for 65 s. The others had 20 clients, two million keys and the 10 ms limit, for 5 s.
The remaining workloads were not run again.

| Version | Workload | Served/s | p99 ms | Errors | Within the limit | CPU µs: servers, clients |
|---|---|---|---|---|---|---|
| first | `onsale` | 119,938 | 10.0 / 10.0 / 18.7 | 0 | yes | 38.6, 40.5 |
| new | `onsale` | 599,933 | 8.2 / 8.7 / 13.7 | 0 | yes | 15.3, 20.3 |
| first | `onsale` | 90,011 | 5.8 / 5.8 / 11.4 | 0 | yes | 47.6, 45.8 |
| new | `onsale` | 450,016 | 9.6 / 9.9 / 15.7 | 0 | yes | 20.3, 26.9 |
| first | `onsale` | 146,903 | 4849.7 / 4784.1 / 6750.2 | 14,705 | no | 36.7, 49.0 |
| new | `onsale` | 749,920 | 11.4 / 11.6 / 17.9 | 0 | yes | 13.8, 17.6 |
| first | `onsale` | 220,000 | 43.5 / 43.5 / 78.8 | 0 | no | 27.7, 30.3 |
| new | `onsale` | 1,200,095 | 24.1 / 25.1 / 35.3 | 0 | no | 9.3, 13.9 |
| first | `uniform` | 100,165 | 4.3 / 4.3 / 7.7 | 0 | yes | 28.7, 17.0 |
| new | `uniform` | 100,056 | 2.4 / 2.4 / 4.7 | 0 | yes | 52.3, 34.7 |
| first | `browse` | 100,063 | 4.3 / 5.8 / 5.4 | 0 | yes | 4.9, 17.0 |
| new | `browse` | 100,177 | 3.2 / 4.2 / 5.7 | 0 | yes | 4.8, 14.4 |

## How

The sections below are older. Machines A, B and C were virtual, ran nothing else, and shared their hosts: 32 cores (AMD EPYC), 125 GiB, Linux 6.18, and one disk whose sync
takes 0.2 to 0.3 ms. They differ, so compare within a table. Servers had cores 0 to 11 (12 of roamtree, three of etcd, or one Redis), and the clients the
rest. The index had 20 million keys. Latencies are lookup / scan / write, and CPU is for each operation.

Each rate ran once, unless stated, and rates were bracketed more coarsely than the 5% that [capacity](../../docs/benchmarking.md#capacity) asks for.
The runs of one system and version in a table shared one load, in the order shown; `scripts/measure` takes the same steps, but loads for each.
[Every run's summary](../../docs/results/one-machine-quiet.csv) has its seed, p99.9 and maximum. [Earlier runs](one-machine-earlier.md),
of older commits and mostly on a busy machine, were worse.

## Beside etcd and Redis

Machine B, commit 1a13821, 20 clients, 65 s at each rate. Redis 7.0 is not replicated, and etcd 3.4 held only a million keys; both favour them.
[How they were set up](peers.md).

```sh
scripts/measure --clients 20 --seconds 65 --rate 652000
scripts/compare-peers --systems redis etcd --etcd-keys 1000000 --etcd-leader-only --seconds 65 \
  --redis-rate 70000 85000 100000 --etcd-rate 4000 6000 9000
```

| System | Offered/s | p50 ms | p99 ms | Within 10 ms | Operations for a server CPU-second |
|---|---|---|---|---|---|
| roamtree | 600,000 | 2.0 / 2.0 / 4.8 | 4.4 / 4.5 / 8.6 | **yes** | 76,600 |
| roamtree | 840,000 | 2.7 / 2.8 / 6.1 | 6.4 / 6.5 / 12.2 | no: p99 | 94,000 |
| roamtree | 711,000 | 2.1 / 2.2 / 5.0 | 6.0 / 6.1 / 10.5 | no: p99 | 85,700 |
| roamtree | 652,000 | 2.0 / 2.0 / 4.8 | 4.7 / 4.9 / 8.7 | **yes** | 81,800 |
| Redis | 70,000 | 2.6 / 2.6 / 2.6 | 9.1 / 9.1 / 9.2 | no: lookup p99 in 10 of 63 seconds | 83,100 |
| Redis | 85,000 | 4.5 / 4.5 / 4.5 | 74.8 / 74.8 / 74.8 | no: p99 | 93,700 |
| Redis | 100,000 | 135.2 / 135.2 / 135.2 | 835.6 / 843.8 / 843.8 | no: p99 | 102,600 |
| etcd | 4,000 | 1.4 / 1.5 / 1.7 | 3.8 / 3.8 / 3.5 | no: lookup p99 in 4 of 63 seconds | 1,000 |
| etcd | 6,000 | 1.5 / 1.6 / 1.6 | 3.8 / 4.0 / 3.5 | no: lookup p99 in 6 of 63 seconds | 1,300 |
| etcd | 9,000 | 1.8 / 1.9 / 1.8 | 4.0 / 4.2 / 3.5 | **yes** | 1,600 |

The writes' p99 sets roamtree's capacity, long before its cores do ([where a write's time goes](../one-machine.md)). etcd's pass is a narrow one: it failed at two
lower rates. The host was busier for roamtree's runs, in which the cores waited 98 s in all for it, against 1 and 2 s for the others.

The whole curve, from `scripts/compare-peers --seconds 6 --warmup 2` on machine A, at d6a6f24:

| System | Offered/s | p50 ms | p99 ms | Within 10 ms | Operations for a server CPU-second |
|---|---|---|---|---|---|
| roamtree | 200,000 | 1.7 / 1.7 / 4.0 | 3.6 / 3.7 / 6.8 | **yes** | 37,000 |
| roamtree | 400,000 | 1.8 / 1.8 / 4.4 | 4.0 / 4.2 / 7.3 | **yes** | 60,900 |
| roamtree | 600,000 | 1.9 / 1.9 / 4.5 | 4.2 / 4.3 / 7.6 | **yes** | 79,900 |
| roamtree | 800,000 | 2.2 / 2.2 / 5.0 | 22.5 / 22.8 / 27.4 | no: p99 | 94,900 |
| roamtree | 1,000,000 | 3.0 / 3.1 / 5.8 | 7.6 / 7.7 / 12.5 | no: lookup p99 in 1 of 6 seconds | 110,100 |
| roamtree | 1,300,000 | 3.4 / 3.5 / 6.2 | 9.5 / 9.6 / 14.1 | no: lookup p99 in 1 of 6 seconds | 137,900 |
| roamtree | 1,700,000 | 4.4 / 4.5 / 7.7 | 35.8 / 36.4 / 42.0 | no: p99 | 162,300 |
| Redis | 80,000 | 2.5 / 2.5 / 2.5 | 4.4 / 4.4 / 4.4 | **yes** | 98,400 |
| Redis | 120,000 | 5.9 / 5.9 / 5.9 | 39.4 / 39.9 / 39.4 | no: p99 | 129,900 |
| Redis | 160,000 | 1278.0 / 1278.0 / 1278.0 | 2555.9 / 2555.9 / 2555.9 | no: p99 | 124,700 |
| Redis | 200,000 | 3375.1 / 3375.1 / 3375.1 | 6291.5 / 6291.5 / 6291.5 | no: p99 | 119,000 |
| etcd | 8,000 | 2.0 / 2.1 / 2.0 | 5.1 / 4.9 / 4.4 | no: lookup p99 in 1 of 6 seconds | 1,300 |
| etcd | 14,000 | 2.7 / 2.8 / 2.3 | 42.0 / 55.3 / 23.0 | no: p99 | 1,900 |
| etcd | 20,000 | 3.3 / 3.5 / 2.7 | 28.7 / 39.9 / 22.8 | no: p99 | 2,400 |
| etcd | 28,000 | 1638.4 / 2064.4 / 1572.9 | 6750.2 / 6881.3 / 10000.0 | no: 9605 errors | 2,000 |

Redis served about 120,000 a second however much more was offered, and etcd 20,000 at most.

## Against the first version

Machine C. The tag `first-version` (f51ae8c) and 1a13821, each with its own benchmark program.

```sh
scripts/measure --clients 100 --rtt-ms 2 --p99-ms 50 --seconds 65 --rate 800000
```

| Version | Offered/s | p50 ms | p99 ms | Within 50 ms | CPU µs: servers, clients |
|---|---|---|---|---|---|
| first | 190,000 | 7.1 / 7.1 / 15.9 | 42.5 / 42.5 / 82.9 | no: lookup p99 in 4 of 63 seconds | 35.2, 45.3 |
| first | 140,000 | 4.6 / 4.6 / 10.6 | 22.8 / 22.8 / 46.1 | no: write p99 in 7 of 63 seconds | 46.0, 54.3 |
| first | 120,000 | 4.7 / 4.7 / 9.9 | 22.3 / 22.3 / 40.4 | no: write p99 in 4 of 63 seconds | 47.9, 56.5 |
| new | 800,000 | 10.5 / 10.6 / 15.6 | 23.8 / 24.1 / 30.5 | **yes** | 13.0, 14.5 |
| new | 1,080,000 | 19.7 / 20.7 / 31.7 | 278.5 / 282.6 / 311.3 | no: 82198 errors | 10.6, 14.0 |
| new | 931,000 | 12.7 / 12.9 / 19.7 | 52.2 / 52.7 / 71.7 | no: p99 | 12.0, 13.8 |

The first version confirmed nothing here, though it came close at 120,000. On other machines of this kind it confirmed 103,163, 107,730 and 169,101.
Against the best of those, **the gain is 4.7 times**.

### The other workloads

```sh
scripts/measure --workload uniform --clients 20 --rate 100000 --warmup 2 --seconds 5   # 18 for shift
```

| Workload | p99 ms, first | p99 ms, new | CPU µs: servers, clients, first | The same, new |
|---|---|---|---|---|
| `uniform` | 4.4 / 4.4 / 12.3 | 3.6 / 3.6 / 9.5 | 45.9, 26.5 | 54.4, 44.1 |
| `browse` | 4.4 / 6.3 / 6.7 | 1.3 / 1.3 / 6.7 | 6.3, 21.7 | 6.1, 16.4 |
| `hotkey` | 4.4 / – / 6.8 | 3.1 / – / 4.4 | 8.2, 14.2 | 9.5, 19.7 |
| `paper80` | 4.8 / – / 9.3 | 2.7 / – / 6.2 | 12.0, 13.7 | 47.5, 39.9 |
| `paper50` | 4.7 / – / 7.7 | 2.7 / – / 6.3 | 14.9, 14.2 | 50.2, 40.9 |
| `append` | 8.8 / 9.0 / 17.7 | 6.0 / 6.1 / 8.8 | 17.5, 17.9 | 16.3, 19.0 |
| `shift` | 4.5 / 6.1 / 8.3 | 7.9 / 9.2 / 15.1 | 9.3, 20.2 | 25.0, 28.3 |

**Latency is lower on all but `shift`, and CPU is higher on most.** On the two `paper` workloads the servers spend 3.4 and 4 times as much, and the
clients send four times the packets. That fits a hot range spread over more servers, and [loops that spend spare time on shorter waits](../replaced/pacing.md),
but neither was tested here. On `shift` the new version costs 2.7 times the server CPU, and **breaks the limit that the first version kept**: its lookups were late in 7 of 18 seconds. The cause was not found.

## What expiry, TLS and monitoring cost

Machine A. f1686e9 is from before all three. Much else changed by d6a6f24, including cheaper operations and [carriers](../replaced/carriers.md),
so **this does not isolate their cost**. Three rounds in turn, each build on a new cluster.

```sh
scripts/measure --clients 20  --rate 1000000 --seconds 7 --warmup 2   # and with --tls
scripts/measure --clients 100 --rate 500000  --seconds 6 --p99-ms 50
```

| Clients, offered/s | Build | Servers, µs | Clients, µs | Lookup p99 ms | Write p99 ms |
|---|---|---|---|---|---|
| 20, 1,000,000 | f1686e9 | 9.54, 9.29, 9.19 | 8.79, 8.20, 8.24 | 12.0, 11.1, 8.3 | 18.7, 16.1, 14.3 |
| 20, 1,000,000 | d6a6f24 | 9.21, 8.99, 8.82 | 8.07, 8.05, 8.03 | 8.3, 6.1, 6.1 | 13.1, 10.6, 10.5 |
| 20, 1,000,000 | d6a6f24 with TLS | 10.27, 9.63, 9.70 | 9.15, 8.65, 8.53 | 15.2, 10.2, 10.0 | 20.2, 14.1, 14.3 |
| 100, 500,000 | f1686e9 | 15.82, 14.59, 13.73 | 18.61, 16.40, 15.47 | 13.8, 12.8, 11.8 | 21.0, 19.7, 18.4 |
| 100, 500,000 | d6a6f24 | 18.33, 17.38, 17.71 | 18.83, 18.15, 17.99 | 10.9, 10.4, 9.1 | 14.6, 14.1, 12.8 |
| 100, 500,000 | d6a6f24 with TLS | 21.53, 21.06, 21.05 | 21.48, 20.63, 20.32 | 14.8, 11.9, 12.9 | 19.2, 15.9, 16.9 |

By the medians, with TLS off: with 20 clients the servers spend 3% less and the clients 2% less. With 100 they spend 21% and 11% more, and the writes' p99 is
28% lower. Only the second is a crowd, which suggests the changes to relays and pacing rather than the features.

**TLS costs the servers 8% with 20 clients, and 19% with 100**; the clients 7% and 14%; and the writes' p99 3 to 4 ms.

## A million holds

Machine A, d6a6f24: six servers, and `onsale` at 50,000 a second. No run had an error.

```sh
scripts/measure --row expiry --servers 6 --clients 6    # scattered holds
```

| Holds | All gone after, s | p99 ms without them | p99 ms as they go | Within 10 ms |
|---|---|---|---|---|
| Side by side | 1.72 | 2.5 / 2.5 / 5.0 | 3.6 / 3.7 / 8.4 | no: write p99 in 1 of 5 seconds |
| Side by side | 1.48 | 2.6 / 2.6 / 5.5 | 3.2 / 3.2 / 6.8 | **yes** |
| In every leaf | **8.45** | 2.5 / 2.5 / 4.7 | 4.0 / 8.4 / 8.1 | **yes**, over the first 5 s |

The work is by the leaf. In these runs each server cleared 4,000 leaves a second; it now [uses its spare time](../sweeping.md).

## Wide records, and four times as much data as memory

`scripts/measure-large-data` at 1a13821: 120,000 a second for 65 s, on a 32-core Xeon **with other work on it** (load average 15 to 23, the run's own included).
[The summaries](../../docs/results/one-machine-memory.jsonl) are there with the later ones.

| | p50 ms | p99 ms | Within 10 ms |
|---|---|---|---|
| 20 million keys of 48 bytes, with values of 100 | 1.4 / 1.4 / 3.2 | 3.5 / 3.5 / 7.5 | no: write p99 in 6 of 63 seconds |
| 144 million keys: 1,160 MiB of disk and 256 MiB of memory for each server | 1.5 / 1.6 / 3.9 | 4.2 / 4.4 / 8.8 | no: write p99 in 6 of 63 seconds |

The kernel's limit includes the page cache. No server was killed, none had over 113 MiB of its own, each had over 100,000 major faults, and there was no error.
The percentiles include the tenth of operations that go to cold keys. The host may have cached the virtual disk.

## When idle

From an older commit, on the busy Xeon ([the summaries](../../docs/results/one-machine-idle.jsonl)). One client at 100 operations a second for 8 s, with `--batch-ms 0`, a million keys, and `--rtt-ms` on every link.

| Round trip | p50 ms | p99 ms |
|---|---|---|
| 2 ms | 2.3 / 2.3 / 5.0 | 2.7 / 3.3 / 5.5 |
| 10 ms | 10.5 / 10.5 / 21.2 | 12.5 / 12.9 / 23.8 |

Eight milliseconds more add 8.2 to a lookup and 16.3 to a write: one round trip, and two and a sync.
