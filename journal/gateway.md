# The gateway

Redis runs one command at a time, so its protocol never has to say what a pipeline means, what a
command that may or may not have happened looks like, or where a scan has got to in an ordered index.
Most of the work was deciding those three. [docs/gateway.md](../docs/gateway.md) has the result.

## Which commands may overlap

The library's calls are independent, and keys have different homes, so whatever is started together
takes effect in any order. All three rules were built, since they differ by one line
([`commands.cc`](../src/gateway/commands.cc), `runs_alone`).

To see whether order matters in practice, one connection pipelined `SET data n`, `SET flag n` while
another, through a second gateway, pipelined `GET flag`, `GET data`, for 8 s. The keys had different homes.

| The writer overlaps | The reader overlaps | Looks | Flag ahead of its data |
|---|---|---|---|
| reads | none | 11,473 | 0 |
| reads | reads | 15,183 | 0 |
| all | none | 11,698 | 286 |

So overlapping writes breaks a common idiom one time in forty, and cannot be the default, though it is 33 times
as fast on one connection. Overlapping reads can break it too, when the first read is held up by a retry,
but here never did, and is nearly ten times as fast. It was the default, [until order was put first](bugs/pipelined-reads-out-of-order.md). Two reads of
*one* key never overlap, or a pipeline could see a value and then an older one.

Considered and not built: reading a run of keys twice and comparing, which is fooled by a seat that is
held and released in between; and turning a run of `SET`s into one load, which keeps their order only while the keys ascend.
Writes that are both ordered and overlapped need the homes to know about one another's progress.

## After "unknown"

A write that timed out may land later, after the connection's next write. The options:

- *Carry on.* Then `SET k 1` (unknown), `SET k 2` (OK) can leave 1.
- *Settle it first*, by repeating it under a request ID before the next command. But then every write needs an ID, and
  the servers keep each for ten minutes, where the library's own are reclaimed at once.
- *End the connection*, after answering what was read. Every client already copes with that, and
  nobody expects order across a reconnection. This is what it does.

With the cluster down, a pipeline's writes would each wait out the timeout in turn. Counting the timeout from
a command's arrival would instead refuse the tail of a long, healthy pipeline. So a refusal takes those already waiting with it.

## Cursors

A scan resumes from a key of up to 1,024 bytes, and clients parse a cursor as a number.

| | Any gateway, after a restart | Any client |
|---|---|---|
| The key as a big number | Yes | Not those that use 64 bits |
| A number for a key in the gateway's memory | No | Yes |
| A number for a key stored in the index | Yes | Yes, but a scan becomes a write, in keys reserved from users |
| The first 7 bytes of the key | Yes | Yes, but a page must hold every key with that prefix |

The first was the default and the second a flag, [until phpredis lost keys by it](scan-cursors.md). `redis-cli --scan` uses `strtoull`, which turns any long cursor into 2⁶⁴−1. That is
no valid cursor, so it can safely stand for the connection's latest page. A client that rounds a cursor to a double would
resume from a wrong key in silence, hence the checksum.

## MULTI

redis-py's `pipeline()` sends `MULTI`, its commands and `EXEC` without waiting. Had `MULTI` been merely an unknown command,
the writes would have run one by one while their sender got an error. So writes are refused until `EXEC`.

## Sockets

`net::EventLoop` delivers framed packets between roamtree processes, so it does not fit. Its poller,
sockets and credentials do, and with them the loop is small enough not to need Asio. All decisions are in `Conversation`,
which does no I/O, so unit tests choose the order of completions and the fuzzer drives the whole of it.

## Throughput

redis-benchmark with `-r 100000`, through one gateway to three servers, all on one machine of 32 cores that was
**busy** with builds and tests (load average about 30). Commit c8dfb73, one run each. Commands a second:

| Connections × pipeline | Overlap | `SET` | `GET` |
|---|---|---|---|
| 1 × 1 | reads | 1,250 | 9,900 |
| 50 × 1 | reads | 17,000 | 50,000 |
| 1 × 100 | none | 1,330 | 14,900 |
| 1 × 100 | reads | 1,610 | 143,000 |
| 1 × 100 | all | 52,700 | 122,000 |
| 50 × 16 | none | 16,800 | 45,000 |
| 50 × 16 | reads | 30,900 | 359,000 |
| 50 × 16 | all | 73,600 | 295,000 |

`SET` does the same under `none` and `reads`, and `GET` under `reads` and `all`, so those pairs show the noise: up to a factor of 1.8.
Nothing was writing during the `GET`s, so many will have been answered from the library's leased copies.

TLS between the clients and the gateway, with 50 connections of `GET`s of absent keys, in two runs each. The machine was so busy (load average
about 70) that only the gateway's own CPU time is worth quoting. It was taken on a working copy, just before 9d4930b.

| Pipeline | Plain, µs a command | TLS |
|---|---|---|
| 1 | 6.4 and 8.5 | 14.5 and 11.0 |
| 16 | 2.5 and 2.2 | 2.9 and 3.2 |

## What tests found

- A gateway whose `--credentials` were unusable started, and then failed every command. It now checks them first.
- The first test of write order could not fail: it still passed with `--overlap all`, because so few keys all had one home. The
  second chose two keys with different homes, and the cluster moved them together. It now spreads eight keys over 32 MB, and
  ends by turning order off and waiting until its watcher notices.
- redis-py parses `CLIENT INFO` and fails without a dozen of Redis's own fields. Rather than invent them, that subcommand went.

## Commits

7ccc138 built it, with all three rules for overlap, which `--overlap` still offers. Its tests are c8dfb73 and 30708c2.
The experiment on order was recorded in d05c50d. The other ways to deal with "unknown", and the last two kinds of
cursor, were not built.
