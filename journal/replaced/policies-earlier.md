# The six policies, before mirrors

**The results below are from before mirrors,** when clients kept single leaves with patches and leases, and only `adaptive` used relays. They describe the rules of that time, which have changed. [The journal](../mirrors.md#against-the-best-that-shipping-can-do) has the first figures since.

**`adaptive` is seldom far from the best of the others, and seldom better.** It has 1.6 to 2 times `route`'s capacity on `browse` and over 4 times on `hotkey`, and on `onsale`, where
`repeat` and `static` have 0.56 and under a third of `route`'s, it ships as `route` does. It beats `route` there only with enough clients for relays. **It lost to `route` on `shift`.**

12 servers, 100 clients, a round trip of 2 ms and p99 within 50 ms. **Quiet** is a 32-core AMD EPYC virtual machine doing nothing else, with 12 cores for the
servers, 20 for the clients and 20 million keys; each commit had a fresh one, and they differ in speed. **Shared** is 20 cores of a Xeon whose other 12 ran
builds and tests. From 1a8bc06 on, that is 12 for the servers, 8 for the clients, which are then usually the limit, and 20 million keys; before, 9, 11 and 2 million.
No run had a wrong answer. A hundred clients use no relays; [performance.md](../../docs/performance.md) has the runs on separate machines.

```sh
scripts/compare-policies --begin-at docs/results/policies-short.csv     # all, by short searches: over an hour
scripts/compare-policies --workloads onsale browse --seconds 65 --repeats 3 \
    --step-seconds 0 --begin-at out/policies/runs.csv --out out/confirmed     # and with --clients 400
scripts/failures-of-scale opening=630000 shift=430000 cold=100000 split=60000 append=106000
```

| Aim for `adaptive` | Reached | |
|---|---|---|
| `onsale`: 2 times `fetch` and `static` | 27 and 3.4 (short). With 400 clients, 8 and 4.4 | met |
| `onsale`: 2 times `ship` | 1.8 (short), or 2.3 by the best steps. With 400 clients, 1.25 and 1.31 | **missed** |
| `onsale`: 1.2 times `repeat` | 1.78, twice. With 400 clients, 1.39 three times. But 0.93 by short searches, in which no event opens | met |
| `onsale`: 1.2 times `route` | 1.00, 1.00 and 0.90. With 400 clients, 1.25 three times | **missed** with 100 clients: [why, and the other designs](../fair-rivals.md#onsale-why-not-12-times-route). Met with 400, on starved cores |
| `browse`: 3 times `route` | 2.03, 2.03 against `route`'s one good run, and 1.55; 3.6 by short searches | **missed**: [so does a copy that is never checked](../fair-rivals.md#browse-why-not-3-times-route) |
| `hotkey`: 3 times `route` | 4.6 (short, shared), and 9.6 between two quiet machines | met |
| `paper80`, `paper50`: 46% and 17% over `fetch` | 17 and 29 times `fetch` (short) | met |
| 0.95 of the best everywhere | `browse` 1.05, `paper50` 1.04, `paper80` 0.99, `onsale` 0.90 to 1.00, `uniform` 0.86, `append` 0.63, `shift` 0.51. On `hotkey`, 1.18 between two machines | **missed** on `shift`. On `uniform` and `append` it makes `route`'s moves and its best steps were higher, so those are **unsettled** |

## Confirmed for 65 s

In thousands of operations a second. A search steps down from a given rate until one is served, so a figure with no failure beside it is only a lower bound.

| | Machine | `ship` | `repeat` | `route` | `adaptive` |
|---|---|---|---|---|---|
| `onsale` | Quiet, 1145425 | | 495, 495 (failed 630) | 880, 880 (failed 990) | 880, 880 (failed 990) |
| | Quiet, fe98be0 | | | 930 | 837 (failed 884) |
| | Shared, d89ed91 | | | 900 | 900 |
| `onsale`, 400 clients | Shared, fe98be0 | 250, 237 (failed 263, 250) | 223, 223, 223 | 249, 249, 249 | 311, 311, 311 |
| `browse` | Quiet, 1145425 | | | 1,500, none | 3,040, 3,040 (failed 3,420) |
| | Quiet, fe98be0 | | | 1,650 | 2,560 (failed 2,880) |

Every run: [quiet](../../docs/results/policies-confirmed.csv), [shared](../../docs/results/policies-confirmed-shared.csv), [400 clients](../../docs/results/policies-400-clients.csv), and [earlier ones](../../docs/results/policies-confirmed-earlier.csv), in which
[our placement had weakened the rivals](../fair-rivals.md). The plot is of the quiet ones.

![Confirmed capacities](../../docs/results/policies-confirmed.svg)

- **On `onsale`, `adaptive` ships 97 to 99.9% of operations,** so it is `route`. A hot leaf is written about 25 times between one client's reads of it.
  `repeat` is sent a leaf for one operation in nine, and has late seconds at rates that it can bear for five.
- **With 400 clients it goes through relays,** and sends 0.4 packets an operation to `route`'s 0.9. Fifty clients to a core were the limit for every policy, and each began at its short search's figure.
  Short searches on 2 million keys, twenty minutes earlier, gave nearly three times those rates: [1.5 times `route`, and 1.3 with 200 clients](../fair-rivals.md#more-clients).
- **On `browse` the servers spend under a quarter as much,** 1.5 µs against 6.5 to 6.8, and the clients' cores are the limit.
  `route`'s second search failed at 1,500 and then at every rate down to 600, the last two with 90 and 60 errors. [That has not happened again, and its cause is not proven](../fair-rivals.md#does-a-cluster-stay-bad-after-an-overload).

## Short searches

**One search each,** confirmed for only 5 s (`shift`: 22 s, so that its writes begin once). One stall fails so short a run, so a difference of a fifth means
little. In brackets is the best step of 2 s. Quiet, at 91e4eea, or **with a star at fe98be0 on another such machine**. Blanks ran out of time:
[every run](../../docs/results/policies-short.csv), [a plot of the first machine's](../../docs/results/policies-short.svg), and [earlier searches on a busy one](../../docs/results/policies-short-earlier.csv).

| | `fetch` | `ship` | `static` | `repeat` | `route` | `adaptive` |
|---|---|---|---|---|---|---|
| `onsale` | 31 (33) | 460 | 244 (256) | 903 (950) | 1,032 (1,147) | 837 (1,047) |
| `browse` | 781 (868) | 363 (382) | 3,140 (3,489) | 2,465 (2,739) | 921 (1,151) | 3,286 (3,651) |
| `hotkey` | 11 (12) | 222 (278) | 2,251 (2,814) | 1,548 (2,814) | 278 | 2,660 (2,800)\* |
| `shift` | 9 (10) | 304 (434) | 681 (972) | 360 (900)\* | | 622 (1,130)\* |
| `uniform` | 137 (144) | 240 | 183 (228) | 399 (571) | 417 (521); 367 (459)\* | 317 (576)\* |
| `paper80` | | | | | (1,981)\* | 1,798 (1,893)\* |
| `paper50` | 31 (33) | 378 | 638 (708) | 717 (796) | 871 (917) | 904 (1,004) |
| `append` | 0.2 (0.4) | 125 (156) | 93 | 93 (117) | 127 | |

Shared, at d89ed91, which fills those blanks ([every run](../../docs/results/policies-short-shared.csv), with six at 1145425):

| | `fetch` | `ship` | `static` | `repeat` | `route` | `adaptive` |
|---|---|---|---|---|---|---|
| `hotkey` | | | | | 523 | 2,400 |
| `shift` | | | | 863 (959) | 1,188 (1,320) | 611 (872) |
| `paper80` | 75 | 660 | 798 (840) | 942 | 1,321 (1,651) | 1,307 (1,376) |
| `append` | | | | | 183 | 116 (210) |

- **On `shift`, copies spare the servers and cost the clients,** and here the clients were short of cores. [`adaptive` does not allow for that](../fair-rivals.md#shift-copying-lost-to-route).
- **On `paper80`, `uniform` and `append`, `adaptive` ships as `route` does,** so we take the differences for noise. At 600,000 a second of `uniform` both cost the servers 12.1 µs and had a
  p99 of 26 ms (shared, just before 4ef7bf6). On `append` it was confirmed at 152,000 for 65 s (shared, 1a8bc06).
- **The published gains** over always fetching are 23% and 46% for REPEAT at 80/20, and 17% for STATIC at 50/50. Here at 50/50 `static` is 20 times
  `fetch` and `repeat` 23 times. At 80/20 `static` is 11 times `fetch`, and `repeat` 12 times. Ours are far larger because
  `fetch` is far worse off. As we understand it, a writer there took the only copy and held it. Here the data is
  replicated and stays at home, so a writer commits against a version, which is out of date if anybody wrote the leaf
  during a round trip and a sync. At only 31,000 a second, each of `paper50`'s writes was sent over two and a half times.

## What each mechanism adds

Shared, at 91e4eea, at fixed rates for 4 s, for each operation. [Every run](../../docs/results/policies-rates.csv).

| Mechanism | Where | With it | Without it |
|---|---|---|---|
| Leases | `browse`, 40,000 a second | read p50 0.4 ms, 0.42 packets | 3.9 ms, 0.82 |
| Patches | `browse`, 2 million, twice | 6 bytes received | 115 and 119, but no more CPU |
| Paced checks | the same | servers 1.2 µs; p99 17 and 18 ms | 2.2 µs; 63 and 139 ms |
| Shared checks | the same | the same | 1.4 µs; 18 and 34 ms |
| Shared checks | `static` on `paper80`, 600,000, twice | p99 24 and 15 ms | 32 and 50 ms |
| Cuts by load | `onsale`, 600,000 | p99 28 ms | 238,000 errors |
| Relays, [forced on](../fair-rivals.md) | the same | 0.12 packets; clients 12 µs; p50 9.3 ms | 0.63; 17 µs; 6.0 ms |

**Lookups of one key are not combined,** because checks already do that. At millions a second `hotkey` ships only its writes, 1% of its operations.
At 100,000 and below it shipped every read (d8203b7), but then a client has at most about one a millisecond to combine.

## The failures of scale

[Every run](../../docs/results/failures-of-scale.jsonl). Shared and at 91e4eea, unless stated.

| Experiment | Aim | Reached |
|---|---|---|
| A cold event opens at 70% of capacity | p99 back in 1 s | At 630,000 a second, 70% of the 900,000 confirmed there (d89ed91): 0.2 s once, and twice it never left its limit ([plot](../../docs/results/policies-opening.svg)). In the quiet confirmations, at **full** capacity, an opening's slowest operation took 0.68, 0.43 and 0.38 s |
| `shift` at 70% of capacity | Follows in 1 s, and does not flap | At 427,000 a second (d89ed91): back to copies in 0.4 s, with no leaf fetched again. To shipping in 0.1 s, **but 1.2 s the first time** ([plot](../../docs/results/policies-shift.svg)), and 2.3 s in an earlier run at 700,000. Most of the change takes 0.3 s; the rest comes [as the range is spread](../fair-rivals.md#shift-copying-lost-to-route). Its hottest leaves stay copied |
| Visits to the root's home | Under 0.1% | Under 0.001% on `onsale` and `browse` (quiet) |
| 400 cold clients at once, 100,000 a second | p99 within its limit | p99 of 18 ms, with 245 visits to the root. **But** 5% of the first second's operations were slow, and 2 seconds of 20 were late, with 36 clients starting on each core |
| The root splits, with one client paused | No message to it; p99 within its limit | No byte on any of its 11 links. p99 of 21 ms |
| `append` at 70% of capacity, for five minutes | Holds; under 1% of fetches wasted; leaves 90% full | At 106,400 a second (1a8bc06): p99 of 14 ms and 23 for writes, no error, nothing slower than 67 ms. 27,600 splits a minute, no fetch at all, and leaves 95% full. Before, [moves chased the tail](../tail.md), and 150,000 failed with 401,000 errors |

Only appends at the right edge of a branch are packed: ascending keys elsewhere leave half-full leaves.
