# What the fixes cost on `onsale`

**With [all the fixes](#all-the-fixes-together), lookups take about 1.4 ms longer at the median, and 1.2 ms at p99. The servers spend about 6% more CPU.** Most of that is probably [the confirmation of reads](../bugs/L6-paused-home-reads-stale.md), which was not measured alone on real processes.

After the first fixes, commits 2d7bd97 and 71ba425 ran alternately, three times each, on a 32-core AMD EPYC virtual machine that did nothing else. It had 12 servers on a core each, no TLS and no injected delay.

```sh
scripts/measure --keys 2000000 --clients 20 --rate 200000 --seconds 20
```

| | 2d7bd97 | 71ba425 |
|---|---|---|
| Lookup p50, ms | 2.7, 3.2, 3.3 | 4.2, 4.8, 4.8 |
| Lookup p99, ms | 8.0, 8.5, 8.5 | 10.1, 11.6, 10.9 |
| Write p50, ms | 5.0, 5.3, 5.4 | 5.7, 6.6, 6.5 |
| Write p99, ms | 9.4, 10.0, 10.0 | 10.7, 12.4, 12.4 |
| Seconds of 20 with a p99 over 10 ms | 3, 5, 6 | 14, 20, 20 |
| Servers' CPU for each operation, µs | 32.9, 33.3, 33.5 | 33.9, 33.6, 33.9 |
| Clients' CPU for each operation, µs | 28.8, 30.0, 28.6 | 31.2, 29.0, 26.9 |
| Packets that servers received for each operation | 0.55, 0.54, 0.54 | 0.57, 0.51, 0.51 |
| Bytes that servers sent for each operation | 289, 292, 318 | 295, 361, 395 |
| Errors and wrong answers | 0 | 0 |

Neither commit met the limit of 10 ms at this rate on this machine. The virtual cores waited longer for their host in the later commit's runs (12 to 29 s, against 6 to 11), which may account for some of the difference. Capacity was not searched.

## The later fixes

Commits 80df110 and 2759536 then ran in the same way. The median lookup went from between 4.4 and 4.6 ms to between 5.0 and 5.4, and its p99 from between 10.1 and 10.6 ms to between 11.4 and 15.5. The servers' CPU was unchanged. The cause was not traced.

## All the fixes together

Commits 2d7bd97 and 3b478aa also ran in the same way. There was no error and no wrong answer.

| | 2d7bd97 | 3b478aa |
|---|---|---|
| Lookup p50, ms | 2.6, 3.6, 3.5 | 5.1, 3.9, 4.4 |
| Lookup p99, ms | 7.6, 8.7, 7.9 | 10.6, 9.3, 10.3 |
| Write p50, ms | 4.4, 5.4, 4.7 | 6.2, 5.2, 5.8 |
| Write p99, ms | 8.7, 10.3, 8.9 | 11.7, 9.7, 11.2 |
| Servers' CPU for each operation, µs | 32.8, 31.0, 32.2 | 33.6, 34.1, 34.4 |
| Runs within the limit of 10 ms | 2 of 3 | 0 of 3 |

After the last fixes, 2d7bd97 and c6f8edd ran in the same way, again with no error and no wrong answer. At the median of the three runs, a lookup takes 1.4 ms longer, and the servers spend 6% more CPU.

| | 2d7bd97 | c6f8edd |
|---|---|---|
| Lookup p50, ms | 3.1, 2.8, 3.6 | 4.6, 4.4, 5.0 |
| Lookup p99, ms | 8.9, 8.6, 9.3 | 10.1, 9.7, 11.1 |
| Write p50, ms | 5.6, 5.1, 5.0 | 6.2, 5.6, 6.5 |
| Write p99, ms | 11.6, 10.0, 10.3 | 11.9, 9.8, 12.6 |
| Servers' CPU for each operation, µs | 32.6, 32.9, 31.4 | 34.5, 34.5, 34.5 |
| Runs within the limit of 10 ms | 0 of 3 | 0 of 3 |
