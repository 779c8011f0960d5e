# Writes of several steps, across groups

**Decision.** A write of several steps is an ordinary write to its first key, with the steps packed in its value. If other groups have some of its keys, the first key's home
leaves an intent in each, and then logs the write with a decision: one entry, which also holds the retry record. No abort is ever logged. An attempt lives in one home's
memory for one term, and commits only at the epoch that its key had when it began. Intents are pins in a table of their own, in memory, which moves with the keys.
[`coordinator.h`](../src/home/atomic/coordinator.h) has the protocol and its invariants. From feature level 10, rivals no longer settle as told here, but [wait in order](contended-purchases.md).

## The problem

Used as a ticket seller would, roamtree was a lock cache in front of a real database. Killing four application processes left 101 sold seats with no order,
and a counter by compare-and-set managed 88 a second.

Before anything could be added, a new operation was silently taken for a read in 67 places: a timeout said "refused" though it might have committed, and an old cluster said "no".

## The shape of a new operation

| Option | Verdict |
|---|---|
| A new member of `Continuation.operation`, and a new `Command`, for each | Each needs its own request ID, alias, fingerprint, place in a shared entry and salvage |
| **A new `Write.Kind`, with its arguments in `value`** | Chosen. Loads did so already. All of the above come with it, and an old server calls it malformed. [`operation.h`](../src/walk/operation.h) says the rest, in switches that the compiler checks |
| Steps as a Protocol Buffers message | Not built. A home reads the steps five times and each replica once more, and each reading would allocate for every step |
| **Packed steps, read in place** | Chosen. So `add` and `touch` need no path of their own |

## Who coordinates, and what is logged

The first design had the continuation visit the other homes first and come last to the deciding group, with an abort logged there before any intent was undone. That needs
abort records, a rule for how long to keep them, and room that they may never be refused. It also makes the client's clock part of the argument.

Letting the deciding home drive the attempt costs one more hop, and removes all of that. Only that home, in that term, can propose the decision. So a later home, after a confirmed
read, knows that an attempt with no commit record will never have one. **My first version of this argument was wrong:** the key can move to another group, which rightly says "abort", and
come back in the same term. Hence the epoch in the decision. A join also raises the epoch, and costs the attempts in flight one retry.

An intent's name was going to be a counter of its group. A salvage that skipped one `PREPARE` would have renamed all later intents, so the home draws the name, and logs it.

## Waiting

- A lone part holds no pin while it waits, so it may wait for anybody. The usual write over two groups therefore gives way only at its decision.
- A read waits only for the pins that were there when it first had to. At the tail of a range of orders there is always some pin.
- Writes wait at the home, before the log. Waiters on a contended key are let through one at a time; otherwise all would be logged at each release, and all but one in vain.
- "A waiting writer keeps out new shared pins" was first a flag, cleared when the key had no pins. A reader that came in the same turn could clear it ahead of the writer. It now lapses two turns after the writer was last tried.
- A mirror's check names the pinned keys. For a client from before feature level 4, the home confirms no range that has one.

## What the simulator found

No wrong answer, and two ways to wait for ever.

- **A commit that sent all its resolutions again** when one had failed. At a server that admitted one operation a turn, the one that had succeeded took the place every time (8 of 800 seeds). Only what failed is now sent again, and a resolution is always admitted.
- **One cut link between two homes** kept a key pinned for good. A home's own requests now go by another member after a timeout, unless that server has answered others meanwhile, and their replies come back the same way.

## Costs

Three servers, a round trip of 2 ms, two million keys. The machine had two to three runnable threads for each core, so **only the ratios mean anything**.

| One call at a time | Median |
|---|---|
| A put; with a time to live | 5.2 ms; 8.1 ms |
| Four seats and an order in another group; with a time to live | 11.0 ms; 15.8 ms |

| 2,000 calls in flight | CPU for each, on all three servers |
|---|---|
| A put to one hot key | 4.5 µs, of which 2.5 at its home |
| An `add` to one hot key | 7.4 µs, of which 3.6 at its home |
| A put to a random key | 17 µs |
| Four seats, in one group | 29 µs |
| Four seats and an order, in two | 115 µs |
| A counter, four seats and an order, in three | 208 µs |

A write over two groups is three logged writes and two requests between homes, and its profile is flat: a third is applying, and most of that is cache misses in descents. With a counter first, the counter's
home makes four requests for each sale, which is about a sixth of the total, all on one thread. That is the limit on `payments --counter`.

On `onsale`, the functions that were added for all this take 0.4% of the servers' samples. A comparison of whole builds was lost in the noise: 59,000 and 83,000 operations a CPU-second before, and 72,000 and 75,000 after.

## Two more designs

A payment cost 220 µs at 30,000 a second on ten servers. The kernel had about 45% of that, for packets, syncs and wake-ups. Applying on three replicas had 32%, of which 7 points were copies of leaves, and the coordinator had 6%.
With a counter first, its home spent about a quarter of its time on its four requests for each sale.

| Twelve servers, 2 ms | `payments` at 45,000: CPU; logged writes; p99 | `--counter` at 35,000: served; CPU |
|---|---|---|
| Before | 177 µs; 2.97; 44 ms | 23,900; 179 µs |
| A write's rows change their leaves in place | 177 µs; 2.97; 37 ms | 33,600; 130 µs |
| Also, a turn's intents in one group share a `RESOLVE` | 177 µs; 2.68; 44 ms | 29,300; 154 µs |

These are single runs of 4 s beside builds, and **neither gain is shown.** Later runs of the last row served only 22,000 with the counter. Both designs stay because they do less work: no copy of a leaf for each row, and a tenth fewer logged writes.
I had expected an eighth from sharing. But with uniform seats, two groups seldom have two intents between them in one turn.

| Aim | Reached | Bottleneck |
|---|---|---|
| `payments`, 100,000 | 45,000 within 50 ms, and 55,000 failed | All twelve cores, with a flat profile. The aim allows 120 µs |
| `--counter`, 60,000 | 22,000 to 33,600 served, and no run within 50 ms | The counter's home, at about 45 µs a sale |
| `add` on one key, 200,000 | 161,000 on three servers, with 4,500 calls in flight | Not profiled |
| `checkout` | 200,000 with a p99 of 54 ms for writes, at 41 µs | Not profiled |

Not built: the seats' home could coordinate, and the counter's only decide, which needs the abort records that this design avoids. Overload also feeds itself there. An intent that is over 50 ms old is asked about, and may be resolved twice;
one such run logged 6.1 writes for each sale, where 5 are needed.
