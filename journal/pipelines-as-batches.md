# Pipelines as batches

**Decision.** Consecutive commands of a pipeline become the steps of one `atomic`, and each gets its own result from that.
If a step fails, the commands before it are run, and the rest wait again. A batch stops short of a second write to one key,
and of a key that another batch of the gateway contends for. A batch of reads is [not logged](#reads-that-are-not-logged), but ordered by its leaves' stamps.
A pipeline of `SET`s is about 30 times as fast as before. **The aim of a third of Redis's rate is not shown:** `SET` had a fifth to a third, and `GET` a twentieth to an eighth while it was logged. Stamps have not been measured.

## The problem

By default a connection ran one command at a time, so a pipeline gained nothing, and was 100 times slower than Redis's. Overlapping its commands lets others see them out of order.

## The options

| Option | Why not |
|---|---|
| Run the pipeline as [a transaction](gateway-transactions.md) | It takes a read before the write, and any writer of a key that it has read makes it start again |
| Read all the keys twice, and compare their values | A value that changes and changes back passes, and three keys can then be seen in no order that ever held |
| Let a batch write a key twice | A watch would be shown only the last value |
| Retry a failed batch from the pipeline | That write would follow no reply, and could overtake a sale ([D27](bugs/D27-a-write-that-began-late.md)) |
| Go on until every part has run | A hundred failing `NX`s would hold their keys, and their client's replies, for two hundred writes |

## Figures

These are from before stamps. Thousands of commands a second, from `redis-benchmark -P 100 -t set,get -r KEYS`: the least and the most of three alternating runs.
Three servers, the gateways, Redis 7.0 with `appendfsync always` and the client shared eight cores of a machine that was otherwise busy.

| Keys | Connections | | 0.8.0 | Batches | `--overlap all` | Redis |
|---|---|---|---|---|---|---|
| 300,000 | 1 | `SET` | 1.0 | 26–32 | 34–38 | 116–188 |
| | | `GET` | 3.3–4.4 | 28–32 | 71–80 | 450–649 |
| | 20 | `SET` | 7.7–8.4 | 92–104 | 148–150 | 326–427 |
| | | `GET` | 17–18 | 140–158 | 264–298 | 765–899 |
| 5,000 | 1 | `SET` | 0.9–1.1 | 36–40 | 24–30 | 109–154 |
| | | `GET` | 3.5–4.3 | 62–69 | 44–51 | 543–685 |
| | 20 | `SET` | 7.7–8.9 | 40–49 | 124–129 | 344–480 |
| | | `GET` | 19 | 484–577 | 277–411 | 1,342–1,905 |

## Reads that are not logged

In those runs a batch of 100 took 3 ms on one connection, whether it read or wrote, since an `atomic` is logged even if it only reads.
Now a batch of lookups asks for each leaf's *stamp*: a hash of its group, era, term, ID and version. A key whose stamp the gateway knew before it asked had its value at that moment, so all such keys were read at one instant ([the rule](../src/gateway/ordered_reader.h)).
That takes one round of flat lookups on leaves that it knows, and two on others. After three, the batch is logged after all.

| Other options, judged by argument | Why not |
|---|---|
| Compare values, with no change to the servers | A reader of `first`, `lock`, `second` could see a writer's new `first`, no lock, and its old `second` |
| A version for each row | It costs every row. A leaf's version is there already, and a neighbour's write costs only another round |
| The group's applied index | Any write to the group would spoil a round |
| Stamps from mirrors and in continuations too | More places to get right. A missing stamp costs only time |
| Stamps in every answer | Eight bytes and a hash for each lookup of every client |

Two states could share a stamp. With 100,000 known, that is under one lookup in 10¹⁴, and does harm only if a writer also races with that very batch.

## What stands in the way

A batch of writes across groups is two synced writes in turn and a third behind them, against Redis's one. An order across groups that survives a refusal seems to need those two.

## Costs

- A batch is served only if all its keys are, and all its writes are in doubt together.
- A batch that writes a key for which three writes wait runs only its first part, since only single writes [catch up](rounds-on-a-hot-key.md#peers).
- A batch of lookups uses no mirror.
- Batches of different gateways that share a hot key contend as writes across groups do. That was not measured.
- The first batch after a silence is like a single write to [D36](bugs/D36-a-close-that-is-lost-again.md): no reply comes between its commands that could draw a reset.
