# The figures of 0.7.0 on one machine

Of three fixed rates of `onsale`, the highest that met the 10 ms rule in two runs of three was **1,000,000 a second for 225d362d (0.7.0), and 700,000 for 72a7bf6**.
Neither met it at 1,400,000, and neither met it three times at any rate. **Twice the capacity of 72a7bf6 is not shown.**
The runs last 10 s and the rates are 40% apart, so these are not [capacities](../../docs/benchmarking.md#capacity), and no event opens in them.
0.7.0 has the lower p99 for writes at each rate, and its servers spend 20 to 37% more CPU on a call.

## Beside 72a7bf6

A virtual AMD EPYC of 32 cores and 128 GiB with Linux 6.18, which ran nothing else but shared its host. 12 servers, 20 clients, 20 million keys, no TLS.
The versions took turns, three times. Each used its own programs under the script of 225d362d, with a new cluster and a new seed for every run.

```sh
scripts/measure --programs BUILD/bin --row busy --quick --batch-ms 1 --rate $RATE --ramp --warmup 5
```

Latencies are lookup / scan / write, in ms. No call failed, no answer was wrong, and each run served its rate to within 0.1%.

| Rate | Version | Round | p50 | p99 | Slowest | Within the rule | CPU µs a call: servers, clients |
|---|---|---|---|---|---|---|---|
| 700,000 | 72a7bf6 | 1 | 2.0 / 2.0 / 4.6 | 3.6 / 4.2 / 7.9 | 17 | yes | 11.4, 10.5 |
| | | 2 | 2.1 / 2.1 / 5.1 | 5.1 / 5.3 / 9.7 | 38 | no | 11.9, 11.3 |
| | | 3 | 1.9 / 1.9 / 4.5 | 3.4 / 3.5 / 7.4 | 18 | yes | 10.8, 10.3 |
| | 225d362d | 1 | 2.1 / 2.1 / 3.0 | 3.7 / 5.1 / 6.2 | 17 | yes | 15.6, 11.2 |
| | | 2 | 2.1 / 2.1 / 3.0 | 3.5 / 5.0 / 6.0 | 16 | yes | 15.6, 11.3 |
| | | 3 | 2.0 / 2.1 / 2.9 | 3.4 / 4.0 / 6.0 | 50 | no | 15.3, 11.2 |
| 1,000,000 | 72a7bf6 | 1 | 3.2 / 3.3 / 6.1 | 7.7 / 7.9 / 12.2 | 36 | no | 9.2, 8.4 |
| | | 2 | 3.3 / 3.4 / 6.6 | 7.9 / 8.3 / 13.4 | 40 | no | 9.1, 8.3 |
| | | 3 | 2.8 / 2.8 / 5.4 | 5.3 / 6.5 / 9.2 | 26 | no | 8.8, 8.0 |
| | 225d362d | 1 | 2.4 / 2.5 / 3.5 | 4.8 / 6.7 / 8.1 | 54 | no | 11.5, 9.3 |
| | | 2 | 2.2 / 2.3 / 3.1 | 3.9 / 5.9 / 6.3 | 18 | yes | 11.3, 9.0 |
| | | 3 | 2.3 / 2.3 / 3.2 | 4.0 / 5.0 / 6.9 | 19 | yes | 11.4, 8.9 |
| 1,400,000 | 72a7bf6 | 1 | 4.1 / 4.2 / 6.8 | 11.0 / 11.8 / 15.0 | 83 | no | 7.0, 6.4 |
| | | 2 | 5.2 / 5.2 / 9.3 | 12.7 / 13.8 / 18.4 | 48 | no | 7.1, 6.2 |
| | | 3 | 3.9 / 4.0 / 6.5 | 9.2 / 10.9 / 13.2 | 74 | no | 6.9, 6.3 |
| | 225d362d | 1 | 2.8 / 2.9 / 4.0 | 6.8 / 8.0 / 10.9 | 78 | no | 8.4, 7.6 |
| | | 2 | 2.6 / 2.6 / 3.5 | 5.3 / 5.8 / 8.1 | 33 | no | 8.2, 7.2 |
| | | 3 | 2.9 / 3.0 / 4.1 | 7.4 / 10.1 / 11.2 | 65 | no | 8.4, 7.5 |

A "no" beside p99s of under 10 ms is a run with a late second: in 10 s, the rule of 95% allows none.
In the three rounds the cores waited for the host for 6.8, 47.4 and 0.9 s in all under 72a7bf6, and for 25.7, 1.5 and 4.7 s under 225d362d.
