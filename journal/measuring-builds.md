# Comparing builds, and counting what an operation costs

**Decision.** `scripts/measure` runs named rows on two or more builds in turn, each with its own programs and a new cluster, and prints every run.
What does not depend on the machine is tested in CI as a count: round trips, waits, packets and log entries for an operation.
The benchmark has `--holds` and `--request-ids`, and a value says whether it is a hold, so that every reader can check its expiry time.

## The problem

A release became two to seven times slower than its predecessor, and no test noticed. Batching could be removed without a failure.

## The script

It was a shell script for one run, beside another for a million holds. Rows that pause servers or make two runs needed the cluster's processes, so both became one Python program.
Each build uses its own benchmark, since the client library is half of what is measured. The price is that 72a7bf6 searches for a capacity by its own, older rule.
One core of the test machine takes all of the disk's interrupts, and clients there seem late, so it is left out.

## The budgets

On an idle simulated cluster with a round trip of 4 ms:

| Call | Median, ms | Servers' packets | With ten at once |
|---|---|---|---|
| Lookup, scan | 8.00 | 3.05 | 2.8 for all |
| Put | 8.02 | 3.5 | 3.7, and one log entry |
| Hold | 12.03 | 5.6 | 6.5, and one log entry |

Gaps between packets show only where packets are dear. The servers' packets for each operation of `uniform`, sent and received, on the tiny simulated fleet:

| Cores a machine, clients, rate | With gaps | Without |
|---|---|---|
| 4, 12, 48,000 | 1.21, 1.24 | 1.22, 1.23 |
| 4, 12, 150,000 | 0.51, 0.54 | 0.58, 0.56 |
| 1, 36, 60,000 | 0.81, 0.84 | 0.93, 1.03 |
| 1, 12, 48,000 | 0.73, 0.78 | 0.83, 0.97 |
| 1, 12, 100,000 | 0.30, 0.31 | 0.47, 0.63 |

The first version of the test had the first row, and would have noticed nothing. It now has the last, and a budget of 0.38. In every row the gaps added 0.6 to 3 ms to a write's median.

## Two stories that needed a slow network

One expected a call with a timeout of 1 ms to fail; its answer is now held in a trap. The other trapped the next entries, expecting an erasure.
On a network five times as quick it caught the hold itself, on its delayed way to the second follower. Its trap now opens when the hold ends. Neither asserts anything else than before.

## Holds in the audit

A history takes a key's first value for permanent, so a hold that an earlier run left would seem a lost write when it ended. A run therefore deletes the holds on the keys that it recorded.
