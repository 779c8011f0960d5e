# Giving etcd and Redis their best chance

**The problem.** A win over a weakened rival is worth nothing. [The results](figures-of-0.2.0-on-one-machine.md) are elsewhere; this is
how the rivals are driven and set up. The trials were 3 or 4 s each on a shared machine
([all of them](../../docs/results/one-machine-peer-settings.jsonl)), so only large differences mean anything.

## One benchmark

`Target` is all that differs between the systems: a call to start an operation, one to load, and one to run. Keys, arrivals, the checks of
every answer and the audit are shared. A peer's calls are never retried, and its CPU comes from the kernel, as does roamtree's beside it.

## etcd

- **gRPC on nghttp2**, not the gRPC library: no threads in the forked clients, and a millisecond's calls leave in one packet, as
  roamtree's do. Reads are linearizable. An insert is one transaction, which returns the holder if it loses. Writes go straight to the leader.
- **Scans are given an end.** etcd counts every key in a range whatever the limit, so a scan with no end would walk half the index. The
  driver knows that half the seats are held, and asks for 2.5 seats for each row, plus 8, and again if that was too few. Only etcd
  gets such knowledge of the keys.
- **It is restarted after the load.** The first rehearsals cost over a millisecond of CPU for each operation: 779 operations a CPU-second at
  5,000 a second, and 2,898 after a restart. Every read copies the backend's buffer of recent writes, which had grown to fit the load's
  transactions and never shrinks. An allocation profile still showed copies of 90 kB where a fresh buffer has 24, so batches are also held to 400 writes.
- **The garbage collector runs seldom** (`GOGC=2000`, within a sixth of the machine's memory for each member), and the backend commits every 20 ms.
- **A million keys**, not 20 million, which was not tried. It loads 200,000 a second, keeps every key in its heap, and must index them all
  again at the restart. The smaller heap can only help it. History is never compacted, which helps too.

| At 16,000 a second | Lookup p99, ms | Operations for a CPU-second |
|---|---|---|
| `GOGC=400` | 3,670 | 2,091 |
| `GOGC=2000` | 39 | 3,134 |
| and commits every 20 ms | 11, 13, 10, 13 | 2,156 to 2,823 |
| `GOGC=2000` and batches of 400 | 19, 20 | 2,510, 2,633 |
| **and commits every 20 ms** | 13, 8 | 2,269, 2,496 |
| Batches of 400, reads at the leader only | 33, 4 | 2,280, 2,412 |
| Batches of 400, `GOMAXPROCS=4` | 6, 30 | 2,660, 2,563 |

The last two could not be told apart, so the first comparison used each in some rounds. The later one sends reads to the leader.

## Redis

- **One sorted set** whose members are key and value, all with score zero. A lookup, a scan and a delete are each one native command, and
  an insert is one call of a stored function. Each client pipelines on one connection.
- **`appendfsync always`**, so it syncs once for each pass of its loop. Snapshots, log rewrites, active rehashing and latency tracking are
  off, so it never forks. That is kinder than production, and roamtree's checkpoints stay on.
- **I/O threads** made no clear difference to latency: with 2 million keys, p99 was 3.7 ms without and 39 with six at 80,000 a second,
  and 22 without and 5.5 with at 140,000. They spin, and cost six times the CPU. They are off unless asked for.
- It uses one of its 12 cores. Redis Cluster would use more, but cannot spread one ordered set.

## What failed

Searching for the capacity on a shared machine: stalls at any rate failed one confirmation after another, and a round took ten minutes.
Fixed rates take a known time, and show the whole curve. Low priority for the other work was not enough to make the machine quiet.

## Commits

3323a02 added the drivers, 9b5bf6b etcd's restart and ed071a2 its settings. The trials were recorded in aea31f1.
