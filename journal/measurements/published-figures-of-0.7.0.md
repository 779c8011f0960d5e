# The figures that the manual gave for 0.7.0

[Later figures](../../docs/performance.md) have replaced these, which were of quieter fleets.

Unless they name 0.8.0, these figures are of commit ea836b2, which lacks the last changes of 0.7.0, on [the workload `onsale`](../../docs/benchmarking.md). Beside them is 72a7bf6, the quickest earlier version, whose reads were not confirmed by a majority. Releases 0.6.0 and 0.7.0 logged no losing write, and so [about half as many writes](../bugs/U13-a-cloned-write-gets-two-answers.md#cost) as this one does.
Latencies are for lookups / writes, in ms. Every answer was checked, and none was wrong. The rates were fixed: no search for a [capacity](../../docs/benchmarking.md#capacity) was made.

## One machine

A virtual AMD EPYC of 32 cores, with 12 servers and 20 million keys, without TLS. 20 clients offered 1.2M calls a second for 10 s, and the limit is 10 ms. Each version ran three times: the last two in turn, and 72a7bf6 ten minutes earlier.

```sh
scripts/measure --row busy --quick --batch-ms 1 --rate 1200000 --ramp --warmup 5 \
                --programs OLD/bin --programs build/bin --rounds 3
```

| Version | p50 | Writes' p99 in each run | Runs within the limit | Servers' CPU for a call |
|---|---|---|---|---|
| 72a7bf6 | 2.8 to 5.2 / 5.3 to 10 | 10.5, 12.7, 19.5 | 0 | 7.4 to 7.9 µs |
| 0.6.0 | 2.4 to 2.7 / 3.4 to 4.5 | 10.1, 7.2, 11.9 | 1 | 9.2 to 9.6 µs |
| 0.7.0 | 2.4 to 2.6 / 3.4 to 3.6 | 7.4, 7.7, 8.1 | 3 | 9.6 to 9.8 µs |

No call failed. The host took much time in the two late runs of 0.6.0, and in the last of 72a7bf6.
The clients of 72a7bf6 also had the cores that take interrupts. Placed so, 0.7.0 did far worse, with p99s of 63, 3,111 and 13, for a reason that is not known.

In [later runs](figures-of-0.7.0-on-one-machine.md), two of three were within the limit at 1M and none at 1.4M. 72a7bf6 had two at 700,000, and none at 1M.

At 700,000 a second, by the same command, 0.8.0 had a writes' p99 of 7.1, 7.5, 7.6, 9.8, 10.7, 16.0 and 18.8 in seven runs, with no error, and 15.1 to 16.1 µs of the servers' CPU for a call. [The journal](../bugs/fixes-of-0.8.0.md) has 0.7.0 beside it.

## A fleet

100 virtual machines of 4 cores on shared hosts, 2 ms apart, in three zones, with TLS and two billion keys. 60 hold two servers each, and 40 hold ten clients each. Packets pass through a tunnel on the same cores.
Each row is one run. Fleets differ by a factor of two or more, and what the hosts take varies from one minute to the next.

```sh
roamtree-bench load --keys 2000000000 --part $I/40 --timeout 60     # on each of 40
roamtree-bench run  --keys 2000000000 --part $I/40 --clients 400 --rate $RATE --seconds 65 \
                    --warmup 5 --ramp --timeout 4 --p99-ms 50 --seed $SEED --start-at $T --json
```

| Rate | Version | p50 | p99 | Packets a second | Cores busy, of 400 | Cores that the hosts took |
|---|---|---|---|---|---|---|
| 1M | 72a7bf6 | 16 / 23 | 35 / 45 | 520,000 | 148 | 38 |
| 1.5M | The floor | 19 | 41 | 470,000 | 88 | 32 |
| | 72a7bf6 | 17 / 25 | 40 / 51 | 730,000 | 181 | 27 |
| | 0.7.0 | 20 / 22 | 41 / 44 | 440,000 | 121 | 21 |
| 2M | 0.7.0 | 23 / 26 | 52 / 55 | 460,000 | 148 | 35 |
| 3M | The floor | 21 | 59 | 500,000 | 96 | 43 |
| | 0.7.0 | 22 / 24 | 52 / 54 | 460,000 | 153 | 23 |
| 4.5M | 0.7.0, for 10 s | 28 / 30 | 95 / 93 | 420,000 | 173 | 33 |
| 6M | 0.7.0, for 10 s | 35 / 37 | 247 / 173 | 400,000 | 190 | 30 |

The floor is a program that sends the same packets for a few seconds, with no tree, disk or TLS behind them. No call failed in any run.

**No run met the whole rule for a capacity at 50 ms.** At 1.5M this release is within the limit over the run, but lookups were late in 4 of 63 seconds, where 3 are allowed. 72a7bf6 had too many late seconds at both rates.
It was not run above 1.5M, so these runs give no ratio between the two.

| Bad seconds, with no failed call | The slowest call | p99 |
|---|---|---|
| An event opens in `onsale`, at 1.5M to 3M | 0.3 to 0.8 s | As usual in the next second |
| One opening of `drop`, at 1.5M | 499 ms | Within the limit after 250 ms |
| A zone's 40 servers are killed at 1.5M, and started 40 s later | 0.6 s | 159 and 213 in those two seconds, and 63 over the run |
| All clients start at once at 1.5M, just after the load | 2.7 s | Still 59 after 13 s |

[The journal](bad-seconds-on-fleets.md) has other fleets, and where a slow call waits.
