# Pipelines as batches

**Decision.** Consecutive commands of a pipeline become the steps of one `atomic`, and each gets its own result from that.
If a step fails, the commands before it are run, and the rest wait again. A batch stops short of a second write to one key,
and of a key for which another connection's write waits. A batch of reads is [not logged](#reads-that-are-not-logged), but ordered by its leaves' stamps.
Pipelines of 100 `GET`s reach from about a third to nine tenths of the rate of a Redis that syncs. **For `SET` that holds only from many connections that seldom share a key, and not in every run** ([figures](#figures)).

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

Thousands of commands a second from `scripts/compare-gateway`: the least and the most of three alternating rounds. Three servers, the gateway, Redis 7.0 with `appendfsync always` and the client shared ten cores, and the disk of a busy machine.
The gateway's single writes did not yet travel flat. Each case began with a new cluster, which spread its keys over twelve groups during the first round, so that round is the fastest for `SET`.

| Connections | Pipeline | Value | Keys | | 0.8.0 | Now | Redis | Share of Redis, by round |
|---|---|---|---|---|---|---|---|---|
| 50 | 100 | 16 B | 1,000,000 | `SET` | 19–22 | 142–235 | 395–492 | 0.60, 0.33, 0.29 |
| | | | | `GET` | 41–42 | 627–723 | 685–797 | 0.92, 0.90, 0.91 |
| 1 | 100 | 16 B | 1,000,000 | `SET` | 1.4–1.8 | 35–54 | 163–187 | 0.33, 0.20, 0.21 |
| | | | | `GET` | 4.4–4.5 | 188–206 | 506–587 | 0.32, 0.36, 0.41 |
| 50 | 100 | 16 B | 5,000 | `SET` | 19 | 65–102 | 662–702 | 0.15, 0.10, 0.10 |
| | | | | `GET` | 40–41 | 749–887 | 1,731–2,520 | 0.43, 0.42, 0.35 |
| 50 | 100 | 4,096 B | 100,000 | `SET` | 8.6–11 | 22–28 | 43–51 | 0.51, 0.56, 0.55 |
| | | | | `GET` | 36–38 | 102–143 | 254–312 | 0.38, 0.37, 0.56 |
| 50 | 1 | 16 B | 1,000,000 | `SET` | 20–25 | 19–25 | 43–59 | 0.60, 0.37, 0.34 |
| | | | | `GET` | 32–40 | 36–40 | 47–77 | 0.64, 0.76, 0.51 |
| 50 | 1 | 4,096 B | 100,000 | `SET` | 12–13 | 9.0–13 | 20–23 | 0.38, 0.58, 0.56 |
| | | | | `GET` | 37–38 | 38–39 | 62–70 | 0.62, 0.55, 0.55 |

A later run, with writes that travel flat and the other changes of 0.11.0, showed no gain for 50 connections and a million keys. Single `SET`s made 17–24 against 17–22.
Pipelined ones made 82–91 against 93–100, beside Redis's 248–265, and pipelined `GET`s 578–666 against 532–631.

### Before stamps

These are from `redis-benchmark -P 100 -t set,get -r KEYS`, in the same units.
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

## Pipelines that overlap

The worst case was 50 connections that write 5,000 keys. Any two batches of 100 then share a key six times in seven, so they ran in single file. Each row adds one change, in thousands of `SET`s a second, from three alternating runs against one cluster.

| Change | Rate |
|---|---|
| A batch waits whole, or runs only its first part if a key is crowded | 43–49 |
| It stops short of the first key for which a write waits | 49 |
| A reservation counts keys, and not calls. After a batch it had always lasted its whole 80 ms | 50–56 |
| A batch makes no reservation, since one acknowledgement serves all of it | 56–65 |
| Replies that a command follows leave in two packets. Linux acknowledges the second short packet as soon as it is read, and puts a single one off for 40 ms | 78–85 |

**A wrong guess:** that the first change would give four times the rate. It did put about 600 keys in flight. But the rest of a batch that is cut must wait for [an acknowledgement](../src/gateway/presence.h), and that wait took the gain.
On a new cluster for each, it alone gave 33 and 47 against 26 and 31, and with 100,000 keys 65 and 102 against 59 and 74.

Prefetching the table of key uses, which was a tenth of the gateway's profile for `GET`, changed its CPU time by less than the noise: 1.2 to 1.8 s against 1.4 to 1.9 s for 700,000.

## What stands in the way

A batch of writes across groups is two synced writes in turn and a third behind them, against Redis's one. An order across groups that survives a refusal seems to need those two.
Over twelve groups it is 23 logged writes on three replicas each, and the servers' three loops had over two thirds of the profile.

Writes to one key cannot share a batch, since a watch would miss all but the last. So 50 pipelines that all write one key made 5,300 a second before the changes above, against Redis's 594,000.
If an `atomic` showed a watch each of its writes, those could share a commit, and so could the waiting batches of different connections. Pins would have to keep a list of changes. That was not built.

## A fault that the fuzzer found

A command that [fails by closing](../docs/gateway.md#phpredis) gets no reply. If a batch of reads had begun behind it, the refusal of that batch's later parts was put off until it ended, and was then sent: phpredis would have taken it for the failed command's reply.
The CI's short run missed it, and one of a minute found it. Now no reply leaves a pipeline that discards them (`NorDoesABatchBehindItLetARefusalPassForItsReply`).

## Costs

- A batch is served only if all its keys are, and all its writes are in doubt together.
- A batch that writes a key for which three writes wait runs only its first part, since only single writes [catch up](rounds-on-a-hot-key.md#peers).
- A batch of lookups uses no mirror.
- Batches of different gateways that share a hot key contend as writes across groups do. That was not measured.
- The first batch after a silence is like a single write to [D36](bugs/D36-a-close-that-is-lost-again.md): no reply comes between its commands that could draw a reset.

## A batch that writes begins with a write

The outside check's run `sleepers` (seed 107183) saw a pipeline get `REFUSED` for a `GET`, and then `UNKNOWN` for the `SET` behind it, four times. The two were one batch, which was in doubt, and such a batch's reads are refused.
But the manual promises that nothing runs behind a refusal, and redis-py raises only a pipeline's first error. A program that repeats a refused pipeline could so have made an `INCR` twice.

Now no write joins a batch that began with a read, so the first error of a batch in doubt is always `UNKNOWN`. A mixed pipeline that begins with reads takes one more round, of lookups that are not logged; that was not measured.
Answering those reads with `UNKNOWN` would have cost nothing, but no read has ever had that answer. `NoWriteIsTriedBehindAReadThatIsTheFirstToFail` is the test.
