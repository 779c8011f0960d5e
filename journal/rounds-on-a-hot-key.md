# Rounds on a hot key

**Decision.** A gateway keeps every write that may be 0.1 s old before later calls on its key, as 0.8.0 did. That costs a *round*: the time of one write.
A long queue still catches up, because writes start together where their order is harmless: those with one condition, and those that a later plain `SET`, their *cover*, will replace.
A covered write is answered only after its cover. A write that is read after a far later call is refused ([D28](bugs/D28-a-write-that-came-in-a-pause.md)).
[D38](bugs/D38-a-hot-key-far-from-its-home.md), [D39](bugs/D39-pipelines-that-gather-in-a-pause.md) and [D40](bugs/D40-sets-between-waiting-dels.md) stay fixed. The rule is in `gateway/write_queue.h`.
The first design, a window of two rounds, is told first. [Covers](#covers) replaced it, since it was less safe than 0.8.0.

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

## Covers

The window let a given-up write race with a sale that came up to 0.5 s later, and this entry then said that no rule could keep that order and also catch up. **That was wrong.** The order of a round matters only for what it leaves in the row, and for who is told so.
If one more put follows the whole round, the row is as if all had run in turn. So the last plain `SET` of a queue is left out of its round, and runs at the head of the next. The round's answers wait for it. That adds a round to their time, and takes none from the throughput.

| Other options | Why not |
|---|---|
| Go back to a window of 0.1 s | D38 and D40 return |
| Widen it only as far as a connection has shown patience | A client with a deadline for each call gives up sooner than it did before |
| Hold a sale's answer until the earlier writers have acknowledged theirs | Each answer then waits for the one before, for up to 40 ms, and a proxy acknowledges for a client that has left |
| Compare the writes' versions afterwards | Results have none |

Those were judged by argument. The steps below ran in `HotKeyTest`'s simulated time, whose limits were not changed. Each cell has the answers in 30 s, and the longest wait.

| Step | A write takes 200 ms | Far clients | `DEL`s among `SET`s |
|---|---|---|---|
| Each covered write chooses the last put | Passed | 1,573; 1,294 ms; 9 refused | Passed |
| One cover at a time | 1,978; 800 ms | 1,729; 1,071 ms; 1 refused | 24,256; 569 ms |
| A new cover only for writes behind the last | 2,264; 702 ms | 1,854; 927 ms | 26,227; 551 ms |
| And covered writes pass running ones | 2,264; 702 ms | 2,049; 706 ms | 21,295; 630 ms |
| **But only if their cover has been chosen** | 2,264; 702 ms | 2,091; 774 ms | 26,227; 551 ms |

In those tests the oldest write of each round now takes effect last, and no answered write may have been undone by one that came 0.1 s before it. The five scripts of D38 to D40 passed on real processes, once each. The table of costs above was not measured again.

Three or fewer writes now always run in turn, however young. That ends D25 for a seat that few want.

## What remains

- Among four or more, a write that is given up unseen within 0.1 s has no order with its sale, unless it is still waiting by then (D25). 0.8.0 had none either.
- A delayed queue with neither one condition nor a plain `SET` runs one write a round, as in 0.8.0 ([D26](bugs/D26-a-hot-key-queued-for-good.md)). `GETSET`, and `IFEQ` with many values, are such.
- A watch may show the writes of a covered round in any order. None of those that overtook an earlier one had been answered yet.
- If a hold ends in the middle of a round of `NX`, a given-up one can take the key just after a later one was told no. It replaces nothing.
- A pipeline whose command waits for a second behind a very long `DEL` counts as stalled, and its writes to keys that others have used are refused.

## Peers

Covers and conditions help only `SET`s and `DEL`s. A rate limiter's `INCR`s or scripts, or a sale's claims, would have stayed in single file after one delay.
Those cannot undo each other, so they start together, and each answer waits until the earlier ones have ended. A transaction's lane even keeps their order.
A run ends at any other kind of write, so `INCR`s among `EXPIRE`s still go one at a time. This was reasoned, and not measured.
