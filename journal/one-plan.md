# One plan

Each server runs one pure function on its own ranges, in place of five parts that started moves against each other.
Its objective is time, priced by how short of it each server is: operations, packets, and scans that cross a boundary.
A plan is carried out only once it would have paid for itself, in traffic that it did not see when it was drawn.
Callers state how many calls wait behind each one that they send, so a saturated home knows how far to spread.
The planner only tells servers of each other's loads. It still evens out disk use, and repairs.

## The problem

The shedder, the carriers, the follower of tails, the rule for slivers and the target's veto each had thresholds of their own, in lookups a second. They were fitted to `onsale`
on one fleet. No test needed them, a saturated home had to guess how far to spread, and an empty branch was never joined while scans ran through it, since the scans counted as its heat.

## The design

**The objective** ([`balance/plan.h`](../src/balance/plan.h)). A server's time has a price of 1 up to a load of a half, which then rises with the inverse cube of what is left: 2 at 0.6, 16 at 0.8,
and about 300 when saturated. Operations cost what [the signal](../src/flow/signal.h) has measured, at the home and, for writes, at both followers. A home's packets cost `x / (1 + x / s)` of its work `x`,
where `s` follows from how full they are now. That is concave, so a second home costs nothing while packets are thin, and a whole stream of them once they are full. A scan that crosses a boundary costs a hop.
Time that a move adds counts one and a half times, against flapping. The function fills the cheapest servers up to each of four levels, also tries giving everything away, and keeps the plan that saves the most.

| What was a rule | Now follows from |
|---|---|
| A few carriers, on quick machines | Packets are concave, and work takes a slow machine longer |
| Follow a tail, upwards only | A plan earns nothing in the next round if the heat has moved on |
| Wait for a round that is not a leap | A plan is dropped if it saves under half of what fresh ones would have |
| Lend nothing for 600 ms after taking a backlog | Calls that leave a backlog state a demand of zero |
| The handicap | Loads and delays are compared, never held against a limit |
| Give back slivers and cooled slices | Their boundaries cost a little each second, and more for each scan that crosses |

**Rent or buy** ([`balance/rent_or_buy.h`](../src/balance/rent_or_buy.h)). The plan of one round is credited with what it would have saved in the following ones, until that covers its cost. A round ends when its
operations have asked for 50 ms, and lasts from 20 to 400. So a surge is acted on after two rounds of 20 to 40 ms, and a saving of packets after seconds.

**Demand.** A saturated home sees only what its callers' windows let through. So each continuation states how many calls have come to its window since the last one left, as in Breakwater.
The keys are still sampled from the operations that arrive: one continuation often carries a whole batch's count, and weighing by it would leave few samples.

## Options

| | |
|---|---|
| Run the function at the planner too | Not built. Reports would have to carry keys, and the answer would be half a second old. Gathering needs only that all servers hear the same list, and a target's veto settles races |
| Move a group's leadership, not its keys | Not built. It reaches only the two followers, which already apply the writes; it pauses all of the group's keys; and the group would be handed back to its wanted leader. It stays the cure for [a slow disk or machine](slow-servers.md) |
| Infer demand from how fast callers' waits grow | Not built. At ten times capacity the slope is 0.9, and at five times 0.8 |
| Double the homes until none is saturated | This is what happens when callers state no demand, as old ones do. It is the middle column below |

## Measured

In [the simulator with costs](simulated-costs.md): 12 servers on 6 machines, 30 clients, `route`, scale 8, one seed. Both sides had the same prices. "Before" is efa073e, and the others are e649c47, which
also has batched writes. The demand was stated by a trial change to the clients of that time.

| | Before | Without demand | With it |
|---|---|---|---|
| `drop` at 600,000: the slowest call at the opening, ms | 564 | 407 | 267 |
| The writes' p99 in the rest of that second, and in the next | 392, 89 | 358, 30 | 100, 26 |
| Moves in three seconds | 60 | 37 | 27 |
| `onsale` at 350,000, and the busiest machine gets three times slower: p99 in that second, and the next | 1,529, 3,502; never recovered | 304, 32 | 171, 30 |
| The busiest machine dies: the same | 403, 24 | 454, 23 | 447, 23 |
| Before either fault: packets an operation | 0.61 | 0.40 | 0.45 |
| One core a machine, and half as much again as they can serve: moves in four seconds | 24 | 12 | 30 |
| Served in the last of them | 328,000 | 280,000 | 340,000 |
| `append` at 100,000: moves, and p99 | 0, 25 | 0, 25 | 1, 25 |
| Shape 2 of `random`, three keys that slide: the same | 18, 27 | 7, 31 | 12, 28 |

That `drop` takes nearly all that those servers have, and its first second is still late. With room to spare, in `tools/simbench/plan_test.cc` (in 44c0591), the slowest call took 157 ms after 7 moves, and 450 ms after 17
when the demand was ignored.

On the whole simulated fleet, with 400 clients that go direct under `route`, `drop` at 600,000 **fails both before and after**. The slowest call took 2,114 ms before and 1,132 after, with 83 and 39 moves in two seconds.
The spread itself was one step, of 14 moves. But each new home's machine then fell behind with its packets, whose cost outside the process the plan sees only afterwards, as delay.
Making a machine's second server look slow (76a2963, removed again) took that slowest call from 1,132 to 896 ms with one seed and left it at 1,164 with another, while on the 12 servers it rose from 267 to 362.

With the windows and batching of 274d242, that run's slowest call took 558 ms, after 10 moves. Under `adaptive` at 1.5M it took 654 (759 before the last fix to joins, below), after 22 moves and with no error, and the next second was within the limit. So the aim of 500 ms is missed.

On real processes: `drop` at 300,000 under `route`, with 6 servers and 8 clients that stated no demand, on a 32-core machine whose load average was 35 to 70 from other jobs. 72a7bf6 and e649c47 ran by turns.
So trust the moves, and little else.

| Run | Moves | Writes' p99, ms | Slowest at the opening, ms |
|---|---|---|---|
| 1 | 39 and 10 | 527 and **1,646** | 478 and 128 |
| 2 | 48 and 7 | 233 and 113 | 601 and 197 |
| 3 | 44 and 17 | 173 and 82 | 292 and 131 |

In the first the new code stayed behind for the whole run. The machine was then at its fullest, and the cause was not found. It may be that every server looked short of time, so that nothing more was moved.

**The code did not shrink.** The files that were replaced had 1,434 lines, 47 named constants and 15 settings. Their successors have 1,789, 30 and 5, and none of those is a rate or a count of callers.

## What went wrong

- **Counting all of a server's busy time as load.** A loop with time to spare spends it on thin packets, so servers at 0.7 passed small pieces around for ever, and `append` made 15 moves a second. Counting half of the packets' time
  stopped that, but left a home 90% busy. Two thirds is a compromise, and is fitted to nothing.
- **A price that stopped rising at 0.85.** A server that was merely busy then looked as urgent as one that was drowning.
- **Pricing a move at its target's load afterwards.** The fuller the cluster, the longer a surge waited: four rounds, not two.
- **Idle servers looked up to twice as slow as they were,** since each of their packets pays for a wake-up. A server is now compared with those that are about as busy.
- **Moving a tail to its own follower seemed to save time.** The planner had not yet heard what the follower was doing, so relieving it left a negative load. A server now adds what it knows that its followers do.
- **Neighbours that ask to join each other at once all decline,** and do so again. Rounds now have random lengths, and of two neighbours on one server only one goes at a time.
- **A new home joined its piece straight back to the saturated one,** which the planner still said was idle. A join may now fill its target only to a comfortable load.
- **Letting a sliver join to its right** moved keys that two stories of faults expected to stay. Only crossing scans are now a reason to go that way.

## What is left

- When all servers are beyond a load of 0.8, nothing moves, however unequal they are. And a cluster that is overloaded unevenly still makes about as many moves as before, until all are that full.
- A home is filled by its own time. What its packets cost the rest of its machine is not foreseen.
- A scan's cost is the mean of all reads, so long scans in one range and lookups in another are weighed alike.
- One step gives a server at most four slices, or 1 MB. A larger hot range takes more homes or more steps.
- The demand is taken on trust, up to 64 for each continuation. A client that lies can cause moves, or hide its own share of the load.
- Bulk loads are still spread by [a rule of their own](replaced/hot-ranges.md#bulk-loads), since that evens out bytes and not time.
