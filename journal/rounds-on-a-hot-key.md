# Rounds on a hot key

**Decision.** A gateway keeps two waiting writes to a key in order if they came two rounds apart, or 0.1 s if that is longer. A *round* is the time of one write to that key, as measured.
A short queue that has been delayed runs one write at a time. No write is refused for having been read late:
after a pause the gateway reads every connection first, and runs what has gathered in the order in which it came.
That ends [D38](bugs/D38-a-hot-key-far-from-its-home.md), [D39](bugs/D39-pipelines-that-gather-in-a-pause.md) and [D40](bugs/D40-sets-between-waiting-dels.md), and reopens a part of [D28](bugs/D28-a-write-that-came-in-a-pause.md).
The rule is in `gateway/write_queue.h`.

## The problem

The cluster keeps no order among the calls that it is given at once. So the gateway can keep a given-up write before a sale only by waiting a round, and it must choose which pairs are worth that.
It chose those that came 0.1 s apart. Each round then served 0.1 s of arrivals, so a key whose writes took longer had a queue that only grew. And to cover pauses it refused every write that a later call might have overtaken, which after a pause was nearly all.

| The scripts that showed the bugs | 0.8.0 | Before this | Now |
|---|---|---|---|
| D38: a round trip of 100 ms | 32 of 36 pipelines refused | 60 of 73 | None |
| D38: 60 ms, and far clients | 24 of 39 | 8 of 55 | None |
| D39: two packets | None | 99 of 100 | None |
| D39: one packet after a long command | None | 29 of 30 | None |
| D40 | 342 of 484 `GET`s refused | 192 of 877 | None |

Each ran once, on a busy machine. **A wrong guess:** D38 and D40 were taken for regressions, but only against builds that were never released. 0.8.0 is worse at D40 and with far clients, since it runs a delayed key one write at a time.

## Options

| Option | Why not |
|---|---|
| Go back to 0.8.0's sequencer | It reopens seven ways to lose a sale, and ends only D39 |
| Owe order only to writes whose clients cannot be shown to be alive | A client with one command outstanding is sent nothing that it could acknowledge, and a proxy acknowledges for one that has left |
| Send a key's waiting writes as one `atomic` | One failed `NX` fails them all, and each `RT.ONCE` needs a request ID of its own |
| Run the last plain `SET`, and call the earlier ones done | A watch must show every write |
| Start all that wait together | After an outage, a write that was given up seconds before would race with its sale. 0.8.0 gets that right |
| A window of two rounds with no floor | After a pause, a near cluster would need half the pause to catch up |
| Keep the refusal for what the catching up misses | An overloaded gateway also reads late, and would refuse live clients that 0.8.0 serves |

## What each part gains

- **The window of two rounds.** Without it, three of the four `HotKeyTest`s fail. They are the scripts of D38 and D40 in simulated time, since on real processes a slow machine alone gets a pipeline refused. A round is the shorter of the last two, so an outage does not widen the window.
- **One at a time while that is cheap.** 0.8.0 kept any two writes in order once the first had waited for 0.1 s, and [D26](bugs/D26-a-hot-key-queued-for-good.md)'s fix gave that up. It is back for a queue's first two rounds, for one of up to three writes, and for any queue that it can empty in 0.1 s, which therefore cannot stay old. It also replaces the rules for a pipeline that gathered in a pause and for a `DEL` behind a reply, and the counting of segments.
- **Waking every `DEL` that a call will wait for,** and not only the first. `ACallThatWaitsForPlacesHasThemAllStart` fails without it, but the simulated D40 does not.
- **Catching up.** The first form ended as soon as a turn found nothing to read. But a process that is stopped in its poll wakes with no events, so it lost the sale in `test_writes_that_gathered_in_a_pause_run_in_the_order_in_which_they_came`.
- **[D33](bugs/D33-a-cut-in-a-handshake.md)'s handshake must take 0.1 s** to be suspect, and not 20 ms. Clients that half-close from nearer than that are served as by 0.8.0.

## Cost

Writes a second to one key, and the slowest 1% of pipelines. Three servers, the gateway and a client in Python shared eight cores, and each case ran once for 3 s.

| Round trip | Clients | 0.8.0 | Before this | Now |
|---|---|---|---|---|
| 0 ms | 300 connections | 57,452; 11 ms | 55,026; 11 ms | 53,961; 9 ms |
| 0 ms | 50, with pipelines of 4 | 4,168; 58 ms | 4,060; 58 ms | 4,033; 60 ms |
| 0 ms | 200 that think, and a pause of 0.3 s each second | 1,465; 338 ms | 1,395; 423 ms | 1,327; 476 ms |
| 30 ms | 300 connections | 128; 4,081 ms | 2,200; 311 ms | 2,200; 313 ms |
| 30 ms | 50, with pipelines of 4 | 688; 375 ms | 467; 618 ms | 456; 620 ms |
| 30 ms | 200 that think, and a pause of 0.3 s each second | 931; 493 ms | 597; 751 ms | 663; 693 ms |
| 45 ms | 300 connections | 119; 3,848 ms | 1,400; 546 ms | 1,400; 551 ms |
| 45 ms | 50, with pipelines of 4 | 488; 554 ms | 333; 926 ms | 315; 923 ms |
| 45 ms | 200 that think, and a pause of 0.3 s each second | 48; 7,302 ms; 35 errors | 366; 1,548 ms | 569; 789 ms |
| 100 ms | 300 connections | 106; 3,634 ms | 306; 1,220 ms | 438; 1,422 ms |
| 100 ms | 50, with pipelines of 4 | 23; 4,452 ms; 34 errors | 84; 3,234 ms | 133; 2,227 ms |
| 100 ms | 200 that think, and a pause of 0.3 s each second | 28; 7,252 ms; 30 errors | 158; 2,600 ms; 359 errors | 295; 1,943 ms; 112 errors |

A few clients of a far key get two thirds of 0.8.0's rate, since each waits for the write that is running ([D25](bugs/D25-a-running-write-overtakes-a-sale.md)).

## What remains

- On a key with four or more writes waiting, one that is given up unseen within the window has no order with its sale (D25). **There this is less safe than 0.8.0,** which kept that order after a delay, at one write a round. No rule can have both until the cluster keeps a client's writes to a key in order.
- A write that is read only after its sale has been judged runs after it, as in 0.8.0 (D28). That takes a TLS handshake that was under way in the pause, or more input than twenty turns can read.
- A pipeline whose command waits for a second behind a very long `DEL` counts as stalled, and its writes to keys that others have used are refused.
- Over a round trip of 100 ms, pauses of 0.3 s still leave some pipelines a second without a reply, and so get them refused.
