# Clients share a congested home by their queues

**Decision.** Just after a mark, a [window](../src/client/windows.h) grows with its queue and does not double. So all clients wait about as long as in one shared queue.
The newest call goes first, and the excess is refused early, only while backlogs meet a third of a client's calls. One slow range is served in order, and gets no call of another range refused.
A client's own stall is no mark. Queued calls follow their keys however the move is learnt of, and a refused call stays flat while its window serves others.
In a model of 400 clients and one home, the slowest call of a slight excess fell from 2.1 s to 0.7, and a larger one failed no call where it had failed 213,000.
On real processes, one opening of six failed calls, where five had. **Those runs measured the changes only together,** and varied much with what the balancer did.
With a relay's price corrected, `adaptive` failed none of eight, and halved the p99 of `route`.

## The problem

On a fleet at 6M calls a second, only a client refuses a call for good; a home's refusal puts it back in its queue. When a zone was killed, the cluster served its 6M again within half a second.
Yet 1.1M calls failed, since a twentieth of the traffic waited for one home. The calls in flight at a client machine then ranged from 24,000 to 70,000.

| Cause | Effect |
|---|---|
| Windows grew and shrank by factors | They never converged, so the unluckiest client waited three to ten times as long as a shared queue would |
| Three seconds of growth in any queue was an overload | Every congested window then refused what had waited for 40 ms, though its calls had seconds left |
| The newest call went first in any long queue | The first calls of an opening waited for all of it, and so reached their timeouts |
| A result that came late was a mark | A client that its host starved narrowed all its windows, and then refused its own backlog |
| Queued calls were routed again only if a relay's notice brought the first news of a move | After a correction in a reply, they stayed in the old group's queue |

## The growth of a window

These figures are of a model, and not of a cluster. It runs the real `Windows` for 400 clients against one home, with gaps of 8 ms, 2.4 µs for a call and 1.5 ms for a turn.
The home marks after two turns of 20 ms, and refuses after 25. For 3 s it is offered a share of what it can serve, and then 0.7 of that. Timeouts are 4 s. Each cell is one run.
In the last column a tenth of the home's turns stall for 30 ms. *w* is the width, and *q* the length of the queue.

| Growth in a round trip after a mark | Narrowing | At 1.05: p99, slowest (ms) | At 1.4: the same, and failed calls | At 0.85 with stalls |
|---|---|---|---|---|
| *w*, with the newest first, as before | 0.7 | 824, 2,096 | 2,768, 3,272, **213,000** | 480, 1,560 |
| *w*, with the oldest first | 0.7 | 672, 1,536 | 2,832, 3,320, 150,000 | 480, 952 |
| *w*/8 | 0.7 | 752, 1,800 | 2,936, 3,368, 73,000 | 2,840, 3,512, and 113,000 failed |
| *w*/8, and *w* for each second of backlog | 0.7 | 480, 832 | 2,760, 3,312, 46,000 | 512, 928 |
| √*w* | 0.8 | 536, 1,152 | 2,336, 3,168, 0 | 1,064, 1,704 |
| 1 + *q*/100 | 0.85 | 496, 728 | 1,504, 1,872, 0 | 1,840, 2,328 |
| 1 + *w*/16 + *q*/50, for 500 ms | 0.8 | 376, 624 | 1,528, 2,152, 0 | 1,040, 1,496 |
| **The same, for eight round trips** | **0.8** | **392, 728** | **1,528, 2,152, 0** | **768, 1,208** |
| That, with the newest first | 0.8 | 392, 968 | 2,240, 2,808, 0 | 1,168, 1,984 |

One shared queue would have a slowest call of about 0.2 s and 1.2 s. Refused attempts fell from 0.07 for each call to 0.005, and from 0.19 to 0.07.
**The price** is at a home that stalls, where marks mean no queue: the median went from 64 ms to 112, and p99 from 480 to 768. When a quarter of its turns stalled, every rule failed calls.

Grants by the home were not built. They need a relay that knows which homes its clients wait for, and would remove at most the remaining factor of two or three.

## Openings on one machine

21 servers and 20 clients shared ten cores, with five relays and a gap of 8 ms. A home slept 25 µs for each read, twice that for a write, and in proportion for checks and leaves. Holders were not slowed.
`drop` rose to 180,000 calls a second for 5 s, which puts four times a home's capacity on one event. Each figure is the slowest call of one opening, in seconds. A star marks failed calls.

| Policy | Clients | Relays quote | Openings |
|---|---|---|---|
| `route` | Before | | 2.2, 4.0\*, 4.0\*, 4.1\*, 4.4\*, 4.6\* |
| `route` | After | | 0.4, 2.2, 2.8, 2.9, 3.2, 4.0\* |
| `adaptive` | After | Their own price | **0.5, 0.6, 1.0, 1.4, 1.5, 1.9, 2.1, 2.4** |

Those ran in a shuffled order on the same two clusters. Under `adaptive`, relays answered 45% of the calls from mirrors, and clients 1%. The median run's p99 was 741 ms, against 1,430 under `route`.
Two more runs of the new clients under `route`, on another cluster, took 3.4 and 4.0\*; one under `adaptive` took 0.4. The results of eight others there were overwritten by mistake.

Earlier, with relays that quoted the home's price, **`adaptive` lost:** six openings of twelve failed calls, and none of four under `route` (0.8 to 2.3). Those had several rules of growth, which made no difference beside this.
In every bad one, the clients had begun mirrors of their own. A relay that answered a read from its mirror offered its client one too, **at the home's price for a read**.
That mirror spared the home nothing, and cost it checks and leaves, which no window limits. A relay now quotes its own price.

On the fleet, mirrors still answer nothing of `onsale` or `drop`. Each of twenty relays would replay 2.5 changes for each read that it answered, and an opening's writes alone fill three homes.
So moves must relieve an opening there. Mirrors of only the hottest leaf might double what its home bears, but were not tried.

## A starved client

Four clients made 60,000 calls a second, and were stopped for 200 ms in every 245. In two alternate pairs of runs, the median fell from 263 and 259 ms to 133 and 129. The p99 fell from 858 and 809 to 233 and 237.
The later build had all the changes here, but no home was busy.

## Routes

A leaf of the top branch that brought sixteen new routes dropped the flat index, which came back only after 10,000 lookups. On the fleet, finding a route took 1.2 of a client's 7 µs, mostly in the ordered map.
A leaf's routes are now spliced into the index at once, and a leaf that is known already needs no search for each route.

These are three alternate runs of `routing_bench`, with 21,000 routes, on a busy machine.

| | Before | After |
|---|---|---|
| ns for a lookup, with a changed leaf after every 2,048 | 178, 195, 150 | 103, 103, 90 |
| After every 16,384 | 291, 171, 140 | 49, 65, 60 |
| ms for a new client to learn all routes, with 400 lookups after each leaf | 11.1, 13.4, 8.0 | 13.5, 14.7, 13.9 |
