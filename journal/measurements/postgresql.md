# Purchases beside PostgreSQL

**Decision.** `scripts/compare-postgresql` sells four seats with an order in both systems, in a closed loop, on the same cores. PostgreSQL gets one stored function, `SKIP LOCKED` and a synchronous standby.
roamtree sold **2 to 3.6 times** as much, and the aim was ten times. PostgreSQL had the lower p99 at its best rate.
roamtree's limit is CPU: a purchase is three logged writes on three replicas, and two requests between homes ([its costs](../atomic-writes.md#two-more-designs)).

## Set-up

PostgreSQL 15 from Debian has a sixteenth of the memory for buffers, which holds all the data, and no checkpoint in a run. `pgbench` sends one prepared statement for each purchase. Its two copies are both synced; roamtree syncs two of three.
Every buyer wants four seats, so PostgreSQL is given the free runs as a table, and takes the first with `SKIP LOCKED`. roamtree's `claim` searches. Both begin at the last seat that the buyer has seen sold.

A driver for PostgreSQL in `roamtree-bench run` was not built. `pgbench` is its own best client, so roamtree got a closed loop to match, `roamtree-bench buy`.

## Results

Twelve cores for the servers and three for the buyers, with no delay. Each figure is the best of several numbers of buyers, from **single runs of 2 or 3 s while builds shared the machine's caches and disk.**
The same setting differed by up to a third between two runs.

| Purchases a second (buyers; p99) | PostgreSQL | roamtree | Ratio |
|---|---|---|---|
| The best four of one event | 9,700 (16; 6.5 ms) | 19,400 (256; 27 ms) | 2.0 |
| The best four, in 100 events | 19,400 (128; 25 ms) | 70,000 (2,048; 59 ms) | 3.6 |
| Four chosen seats, in 100 events | 22,400 (256; 34 ms) | 44,400 and 52,100 (1,024; 50 and 43 ms) | 2.0 and 2.3 |

PostgreSQL was not tried beyond 256 connections, where the last row was still rising slowly. roamtree reached 77,000 there with 4,096 buyers, at a p99 of 530 ms.

On one event both get slower with more rivals. PostgreSQL sold 2,300 a second to 256 connections, each of which skips the others' locks. roamtree sold 15,200 to 512 buyers and 10,000 to 1,024,
since each claim [passes the seats](../travelling-operations.md#passing-sold-seats) that were sold while it was on its way.

Two of my first figures were the benchmark's own fault. A new process began at seat 0 of an event that an earlier run had half sold, and so sold nothing, or spent the run catching up. It now looks up the last sold seat first.
