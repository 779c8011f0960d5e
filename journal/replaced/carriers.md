# Carriers: where a crowd's hot slices live

**Overturned by [one-plan](../one-plan.md).** There are no carriers any more: few homes on quick machines now follow from one objective.

## The problem, and how it showed

With relays ([relays.md](relays.md)) the fleet served the peak, but at a p99 of 48 to 61 ms, and three openings in
nineteen ended in refusals. Totals could not say why. So a throw-away build had every server log, ten times a second, its
turns and its moves with each stage's time, and had clients log their slow calls with the relay and the home that each
had used. One 34 s run of that showed more than the six tuning runs before it:

- **One relay, on a machine that lost its cores now and then, carried 64% of the slow calls.** Its packets were not full,
  so it never said that it was busy.
- **The hot keys lay on 36 homes,** and on 60 two runs later. A home cost a quarter to a third of a core with 16,000
  operations a second, and under half with 180,000. Nearly all of a home's or a relay's cost is packets, and those number
  relays times homes.
- **An opening was a cascade.** The saturated home lent four slices, those homes saturated and lent again, and so on for
  over a second. Each move took 100 to 250 ms, because each of its steps waited out a turn of 40 ms.

## The options

| | |
|---|---|
| Each home offers a lent slice to its neighbour (6416e43, removed in 6277090) | Local, and needs no planner. But a neighbour agreed only below 60% busy, and packets alone put it near that, so most offers were declined. It also cannot choose good machines |
| Lend to 8 or 10 idle servers at once, not 4 | The first second was no better, and it left 47 to 60 homes |
| **The planner names a few carriers, and everybody else hands hot slices straight over** | About 25 homes, on quick machines that do not relay. An opening is one round of moves |

The carriers' total load hardly changes when an event opens, since the others cool, and each event lies in a piece on
each of them. So nothing has to be gathered afterwards. If the planner is away, servers lend to each other as before.

**Servers are judged by lag, not by busy time.** Lag is how long an arrival waits for the turn that is under way: the sum
of the squares of the turns, halved, over the time. Busy time said little, since a quick machine with 104,000 relayed a
second and a stalling one with 12,000 showed 43% and 48%. Lag also chooses the relay: every packet to a client states it,
and about once a second a client compares its own relay's with one other's.

**A link has a gap, apart from the loop's pace.** Longer turns had saved packets, but cost a write four times over. Now
mail that can wait leaves no sooner than 5 ms after its peer's last packet, while replication leaves at once. A home
answers a relay's reads at once, and the replies to earlier writes go with those.

**A client that is one of a crowd relays whatever turns hot for it,** after three operations, and not when the home asks.
By then the home's machine was buried in 400 clients' packets.

**A saturated home stops serving what it is giving away.** That loses 150,000 operations a second for 50 ms, and lets the
move's steps take short turns.

**Two carriers are kept spare, for a leaf that needs a whole server.** The hottest leaf takes 6% of all operations. At first
it stayed at its old home, which had nothing else left to do (6277090). Ten minutes of that, at 7ed58e4, had a p99 of 31 / 32 / 40 ms,
but also spells of up to eight seconds with about 6% slow, and 48,134 refusals. That share pointed to the leaf: a slow home could not bear it, and
found no carrier with less work than the little that it managed. With spares (02ea4b2) the same p99 came with no refusal, and p99.9 fell from 274 / 283 / 336 ms to
59 / 61 / 70.

## Every run on the way

The full fleet at 1.5M operations a second, one run each, in order, with the logging on. None had a wrong answer. The
machines were shared, and up to 48% of the time of some was stolen; the floor's p99 was 32 ms on the first fleet and 34 on
the second. So trust what the logs showed more than a difference between two rows. Runs of over 30 s span an opening.

| | Change | Seconds | p50, lookup / write | p99, lookup / scan / write | Errors |
|---|---|---|---|---|---|
| 1 | Clients relay what is hot for them | 34 | 18 / 26 | 70 / 70 / 79 | 0 |
| 2 | Longer turns, fewer relays, ten takers | 34 | 22 / 32 | 119 / 131 / 137 | 147,966 |
| 3 | A 4 ms gap on links; clients leave a busier relay; lanes start at 16 | 34 | 17 / 25 | 49 / 56 / 71 | 0 |
| 4 | Carriers, and lag | 34 | 17 / 24 | 40 / 44 / 54 | 0 |
| 5 | 2 ms turns, no huge pages; from here on much more time was stolen | 34 | 22 / 32 | 274 / 279 / 324 | 0 |
| 6 | Operations are held during urgent moves | 64 | 20 / 28 | 91 / 112 / 123 | 4,178 |
| 7 | A second fleet; 6277090, with others' changes, and a machine joining | 64 | 23 / 34 | 5,505 / 5,505 / 5,898 | 725,528 |
| 8 | No slice is passed around (88fff67) | 64 | 21 / 30 | 54 / 95 / 73 | 283 |
| 9 | Half as many relays at first | 20 | 21 / 29 | 54 / 57 / 72 | 0 |
| 10 | The same, with servers at `nice -15` (not kept) | 20 | 20 / 28 | 47 / 56 / 60 | 0 |
| 11 | As 9, with cold servers paced too | 20 | 19 / 28 | 60 / 68 / 81 | 6,743 |
| 12 | A fresh carrier for each that stays saturated | 64 | 20 / 28 | 41 / 55 / 51 | 0 |
| 13 | The same, with a carrier's machine cut off | 58 | 22 / 30 | 46 / 67 / 57 | 0 |
| 14, 16 | A scan's chunks go straight to its relay (d6a6f24); a 3 ms gap | 22 | 24 / 34, 22 / 30 | 573 / 582 / 631, 64 / 67 / 79 | 56,896, 7,967 |
| 15, 17 | The same with 4 ms | 22 | 21 / 29, 23 / 32 | 44 / 44 / 54, 51 / 52 / 63 | 0, 0 |
| 18 | A freshly loaded index, [cheaper operations](../hot-path.md); 5.5 ms | 40 | 17 / 25 | 33 / 34 / 45 | 0 |
| 19 | The same with 4 ms | 40 | 16 / 24 | 31 / 32 / 42 | 0 |

What came of it is in [the figures of 0.2.0](../measurements/figures-of-0.2.0-on-a-fleet.md). Why 18 and 19 are so much better than 15 and 17 is not
known for sure. The earlier index had been through ten runs in twenty minutes, each of which left 400 clients' retry marks
to travel with every move, and it may still have been repairing the machine of run 13.

## What went wrong

**A hot potato (run 7).** Four pages with a backlog went round four servers for twenty seconds. The backlog saturated each
new home, which lent the slice again. Worse, a write that was queued in its client already held a sequence number, which
stopped that client's acknowledgements, so retry records piled up in every group, and a move of those four pages took up to
600 ms. Now a write that has never been sent gives its number back, a retry keeps its place in the queue, and a home
that has taken a backlog lends nothing for 600 ms.

**Turns of 8 ms on every server, three times a second.** Reading nodes on the loop ([cold-servers.md](../cold-servers.md)) had
moved the cache's growth onto it, and these machines take that long to supply a fresh huge page. Without huge pages the
long turns went, but those save 9% of the CPU. So the loop reads for itself only once the cache is full.

**Acting on the first round of a surge.** A surge that began late in a round left so few samples that three pieces passed
the rule of being hot twice. They moved, and the rest waited 380 ms for them. A home now waits for a round that is not a leap.

**The waiting room spun.** Six thousand held operations were looked at in every turn, for up to 15 ms, so holding them did
not shorten the turns at all. They now have a room of their own, which is looked at when a move has got on.

**Dividing a leaf too readily.** Allowed after 300 ms of saturation, it cut the hottest row into several pieces during an
opening. 2.6% of scans then needed a second request, and the scans' p99 passed the writes'. It now takes a second.

## Wrong guesses

That the tail was the moves: in the steady state, 1 to 9% of the slow calls had followed one. That lanes narrowing caused it: 3% had
queued, in run 1. That a shorter gap would lower the median: at 3 ms it rose, because the machines were short of CPU. That
more carriers cure busy carriers: run 7 grew to 38 of them, and they were as busy as 17.

## What is left

**Beyond capacity, this design ran away.** Each saturated carrier got a fresh one and each busy relay widened the pool, so at 2.5M a second there were
92 homes and 50 relays, and at 3M an opening cut the rate served to a third. [That has its own file](how-many-carriers.md). Carriers also formed for clients that
do not relay, which made `route` and `repeat` worse until d110d86.

Three spells of two to five seconds remained in those ten minutes, again with about 6% slow. At 3M a second the hottest leaf is as much as one server can do. Relays could answer its
reads from a copy, with one version check for each gap, as the design first had it; [now they do](../shared-reads.md). The spells
[have their own file](../stalls.md) too.
