# Mirrors, and one choice by cost

A client or a relay mirrors a hot range: it fetches leaves as its reads pay for them, and asks the home once in a round trip for the changes since its version.
That question is also the version check of every read that arrived before it left. It replaces checks of single leaves, patches, leases and a relay's shared reads.
One rule, rent or buy on measured prices, decides at every holder, and has no threshold that is a rate.
Replaying a change costs about 0.25 µs. No write waits for a holder any more.
The price: without leases, every read takes at least one round trip.

[The prices and the timing of checks have changed since](waiting-in-the-price.md).

This overturns [fetch-or-ship](replaced/fetch-or-ship.md) and [shared-reads](shared-reads.md). The change is 4e2e492, whose parent has the old mechanisms. [docs/policies.md](../docs/policies.md) describes the result.

## The problem

On `onsale`, clients shipped every operation, and relays answered 18% from copies of the very hottest leaves. That was the largest gain of all, but it could not be widened. A check named single leaves, and a hot leaf changed between any two
checks, so each check brought 4 KB. A relay's 240 reads in a round trip touch over a hundred leaves, so the home's work still grew with the reads. A cold event that opened therefore sent everything to one home, which had to cut and move it while it drowned.

The choice had five thresholds at the client and three at the home, all counted in reads or writes a second. They took no account of who was short of time. On `shift`, copies spared idle servers at the cost of busy clients, and `adaptive` had 0.51 of `route`'s capacity.

## The design, and what else was weighed

An option without figures was judged by argument alone.

| Question | Chosen | Not chosen |
|---|---|---|
| What does a check name? | Ranges, each all that lies below one node of level 1. An event is about three. Checks cost the home the same however many reads wait | Leaves: its work grows with the reads. A whole group: a client that mirrors one quiet leaf would be sent every write of its group |
| Where do changes come from? | Each applied write, expiry and load lists its rows, and the home appends those bytes once to the range's feed. A check's answer is a suffix of that | Comparing two versions, as patches did: that needs old versions kept, which changing leaves in place forbids, and a watch could not use it |
| What is a version? | A count of the feed's bytes, with a random ID for the feed. Answers that overlap or overtake each other are then safe: the holder skips what it has | The log's index: several writes share one entry, which can be half applied |
| How does a feed learn of a move? | It does not. Each check compares the feed's epoch and fences with the branch's, and a difference begins a new feed | A hook in each command that changes ownership, which the next such command would forget |
| How many checks are out? | One for each group, so a slow home is asked less often. The next leaves anyway after twice the usual round trip | One in every turn: that saves half a round trip, but sends each change twice, unless the home remembers every holder's place |
| When are leaves fetched? | One by one, as reads pay for them | The whole range at once: half a megabyte for a holder that wants one key |
| What does a mirror hold? | Ordinary leaves, changed in place, so that a home, a relay and a client scan with the same code. One that grows is split by its holder | A layout of its own. Collapsing changes to one row was also left out: the hottest row of `drop` has about as many changes in a round trip as it has keys |
| What of an ended hold? | Each answer says up to what time rows are overdue, and a read of a leaf with such a row is shipped | Holding the answer back, which stalls the whole range |
| Leases? | None | They never raised capacity: under load next to none was granted. They did make a quiet read take 0.6 ms in place of 2.9 at a round trip of 2 ms, and that is lost. In return, a write never waits 200 ms for a client that has stopped, and no answer depends on a client's clock |

## The rule

[`policy.cc`](../src/walk/policy.cc) keeps one account for each range. Every read adds what a mirror saves, or would have saved, and the account buys leaves. Four details were found by thinking it through, before they could be measured:

- **Changes are charged to each read, by their recent ratio.** They are heard of in lumps, and an account that paid in lumps would cross the price of a leaf between any two.
- **The account is the range's and not the leaf's.** With one for each leaf, most of an event's 300 leaves would wait several reads each, and the home would still get a third of the reads after 100 ms. This way the hot leaves' savings buy the cold ones at their first read.
- **Holders are quoted the price that a read would have without them.** Mirrors make the home idle and its time cheap. Going by that price, all the relays would give up at the same moment, and bury it.
- **A full memory is given only to a range with twice the reads of the least read.** Otherwise uniform reads would spend all that mirrors save on leaves that are evicted unread.

## What it costs

Replaying a change, on a range of a hundred leaves (`walk_bench`, CPU time, on a machine so busy that every core was shared):

| Value | At first | With eight bytes of each fence beside the leaf's pointer |
|---|---|---|
| 20 bytes | 270 ns | 233 ns |
| 100 bytes | 353 ns | 287 ns |

Real processes: 6 servers, 8 clients, a million keys, a round trip of 2 ms, one run of 4 s each. The machine had three times as much work as cores, so latencies mean nothing, and the CPU figures are good to perhaps a fifth.
Each cell is microseconds for an operation in the client's library and in the servers, and then the share of operations that mirrors answered. No answer was wrong.

| | `route` | `static` | `adaptive` |
|---|---|---|---|
| `browse`, 400,000 a second | 4.1, 4.8 | 4.1, 1.2, 100% | 4.5, 2.4, 99% |
| `shift` while it writes, 300,000 | 4.3, 7.2 | 5.0, 6.1, 80% | 5.9, 6.2, 80% |
| `onsale`, 300,000 | 4.7, 8.3 | 6.9, 6.3, 80% | 5.8, 7.3, 35% |

So with few clients a mirror does not lower the total on `onsale`. It moves work from the servers to the clients, which is why the choice has to weigh who is short of time.

## Against the best that shipping can do

[The simulator with costs](simulated-costs.md), one seed, at a scale of 8 (`browse`: 16). `route` has the same relays and the same plan of moves. These were made while the window and the relays were still being changed, with the
prices of writes that had been fitted to older code. They are single runs of one to three seconds, so they show the direction and no more.

| | `route` | `adaptive` | |
|---|---|---|---|
| `onsale` at 2.5M, the fleet: p99 of lookups and writes, ms | 333, 154 | 41, 50 | Mirrors at relays answer 68% of operations. Servers spend 17.4 µs on one, against 20.4 |
| `drop` at 1.5M, the fleet: slowest call of the opening, ms | 1,016 | 709 | Both miss the limit. After the opening both are within it, with 10 servers over half busy against 22 |
| `browse`, 30 servers and 30 clients: capacity | 1.03M | 2.84M | The clients are then the limit |
| `uniform` at 300,000, 30 servers and 100 clients: µs in clients and servers | 39.1, 45.5 | 39.2, 45.5 | Nothing is mirrored |
| `shift`, the same, across the start of the writes: capacity | 492,000 | 354,000 | `static` had 363,000 |

**`shift` still loses, 0.72 to 1, but for another reason.** While it only reads, mirrors leave the range on one idle home. When the writes begin they all meet that home, and the second in which it is spread is late. Under `route` the reads had spread it already.
At 900,000 a second, that second has a p99 of 204 ms, and those after it 34 ms against `route`'s 39, with 9 µs at the servers against 15.

**`drop`'s opening is not set by its writes.** With writes at under a third of their price, its slowest call was still 705 ms. Counting in steps of 30 ms showed what happens. The 400 clients go straight to the cold home, whose first turn takes in 7,300 packets
and ends about 90 ms after the opening. Its next turns take 45 ms each, and a holder needs offers from two of them. The range is cut into pieces at 270 ms, each of which is offered anew, and only from about 400 ms do mirrors answer much. So mirrors begin
too late because the home is buried before its first reply, and not for want of savings.

The number of reads that a holder waits for hardly matters to that. The slowest call, for two seeds:

| Reads | | Leaves that clients fetched, for each simulated operation |
|---|---|---|
| **16** | 730 and 685 ms | 0.028 and 0.017 |
| 128 | 775 and 789 ms | 0.004 and 0.009 |

We had guessed that 128 would be better, since with 16, clients that have not yet turned to relays fetch from the saturated home.

## Would a stale read be caught?

Each bug was planted, and seeds were run from 1 in batches of 48 until a batch broke a promise. Each also fails at least one directed test.

| Planted bug | Seeds that caught it |
|---|---|
| A read needs no check | 31 of 48 |
| A read rides on a check that has left: for a leaf, in a client, in a relay | 6 of 48, 7 of 48, 3 of 96 |
| Changes are applied to the wrong base | 4 of 48 |
| A feed outlasts its range's absence; its ID is used again by the next feed | 1 of 48, 20 of 48 |
| A home vouches for a sealed range; without its lease | 7 of 48, 2 of 48 |
| A mirror shows an overdue row; expiries are left out of the feed | 5 of 144, 7 of 48 |

## What went wrong

- **Work that had never been done was priced in nanoseconds,** from an ordinary machine, beside costs that had been measured. On a quicker machine a mirror then never looked worth trying. Such work is now priced as a share of the process's own cost for a shipped read.
- **A cost that is no longer paid is no longer measured,** so one slow sample could rule mirrors out for good. An old cost now counts as no more than the usual one. That has its own price: where a change really is 200 times dearer than usual, two clients fetched 120 leaves a second to find that out again, until [a cost was believed for longer](measurements/outside-check-3.md#the-choice-flapped).
- **Clients behind a relay were told the home's price for a read.** Whenever the home was short of time, 400 clients each began to fetch from it what their relays already held, and then gave it up. A relay now withholds
  such offers, and quotes its own price. On `onsale` at 2.5M that cut the clients' fetches to a fortieth, and the writes' p99 from 57 ms to 50.
- **The test of `shift` could not stay in the simulator without costs,** where every measurement is a few ticks of the clock. It became `tools/simbench/choice_test.cc` (in 44c0591).
- **A story that could not fail.** The story of the sealed leaf was carried over as it was, and passed with its bug planted: a check now names the range once, by the leaf that had stayed.
- **The simulator first charged a mirror what a replica pays** for a change, which is three times too much.

## Not done

- A client's check goes through its relay to the home. The relay could answer it from its own feed.
- Nothing lets a relay begin a mirror before the home has answered it twice.
- A move makes every holder fetch the ranges that it touches again, though most of their rows have stayed.
- Only reads in one turn count as sharing a check until there is a mirror, so a client whose reads come singly never begins one, even if several fall in a round trip.
- Under `fetch`, reads no longer refresh the copy that a write commits against, so its writes meet more conflicts than they did.
