# An opening is dealt out wide, in one step

A home that falls 15 ms behind cuts its hot keys into [12 to 32 slices](../src/balance/surge.h), and moves them all at once. Each has spare targets.
It tells the relays of each new route. They tell their clients, whose queued calls then follow their keys.
On real processes that were slowed down, the median opening's slowest call went from 890 ms to 320, and the p99 of the rest of that second from 650 ms to 50.
That meets the aim, of 50 ms after 250 ms, in four openings of nine. On a fleet it is still missed: `drop` at 1.5M had a call of 722 ms, where earlier versions had 1.0 to 1.8 s.
Mirrors that outlive a move, and queues at the relays, were not built.

## The model

One machine has too few cores for a fleet's servers. So a preloaded library made each server's clock run three times as fast while it worked, and had it sleep off the difference before it sent or waited.
There were 48 to 72 servers, with gathered leaders, 10 to 14 relays, a gap of 5 ms and a round trip of 2 ms. Data was in memory, and a sync took 1 ms.
A home then serves about 50,000 calls a second, and `drop` at 280,000 asks it for four or five times that. Packing a slice is dearer than on a fleet, and a caller's first window is larger beside what a home can do.

## The timeline

| Step | Floor | 0.6.0 | Now |
|---|---|---|---|
| Noticed | 13 | 50 | 15 to 35 |
| Cut, and targets asked | 13 | 100 | The same turn |
| Agreed | 15 | 115 to 215, after most had declined | 35 to 50 |
| Sealed | 18 | From 130 | 50 to 75 |
| Adopted | 23 | From 145, and for two seconds | 80 to 135 |
| Clients are served again | 45 | 250 to 500 | 120 to 200 |
| The backlog is gone | About 80 | 900 to 2,500 | 230 to 700 |

These are milliseconds from the opening. The floor is two gaps and two hops to notice, a round trip to ask, one with a sync to seal, two with a sync to adopt, and then one call. The column for 0.6.0 is from one trace, at 450,000, but for its last two rows.

Noticing was not the trouble, as we had supposed. These were:

- **The plan filled its targets.** They had little time to spare for the backlog, which took over a second to clear.
- **The estimate is poor.** For the same traffic it ran from 1.8 to 8.7 homes' worth. Callers tell of their queues only once they have had an answer, refused calls were not counted, and none could stand for over 64.
- **Targets declined,** and the home went back to serving until it had planned again.
- **Clients found the slices one by one.** The moves were done at 100 ms, but full service came at 280. Calls waited in the old group's window, behind those whose route was still unknown.

## What each change gave

The first three rows are single runs on a busy machine, and its noise is as large as their differences.

| Each adds to the last | Slowest call of each opening, ms | |
|---|---|---|
| Deal out, with spares | 473, 412 | The old home was then told of the moved keys' demand, and moved its cold ones |
| It rests for 300 ms after a deal | 425, 732 | No second wave |
| Routes are pushed, and queues follow them | 358, 889 | Full service from 160 ms. The worse one had an estimate of 1.8; hence twelve slices at least |
| All of it, on a quiet machine | 200, 205, 211, 225, 316, 395, 500, 510, 527 | Scans' p99 after 250 ms: 37, 37, 38, 45, 50, 99, 129, 168, 247 |
| 0.6.0, in turn with that | 449, 555, 730, 780, 887, 1,173, 1,341, 1,511, 1,783 | 230, 318, 416, 489, 648, 858, 1,154, 1,171, 1,399 |

Two changes were not measured alone. Offers are packed over several turns. And a held call that times out is told "overloaded", since "unavailable" sent its client to look for another leader.
With servers four times slower, 120 clients and 450,000, which is about all that they can carry, openings still took 1.2 to 2.8 s. But no call failed, where 0.6.0 had timeouts in two runs of three.

On 100 machines, at d19af22, `onsale`'s openings still had calls of 1.0 to 1.6 s at 2.5M and 4.5M. In that build a [takeover](takeovers.md) could depose a home whose turns were growing, which `opening_test.cc` then showed. How much of the time that explains is not known.

## What failed

- **Going by the greater of the last two rounds.** It made cold keys look hot after a deal.
- **Dividing a leaf that is more than one slice.** Scans would then cross the cut. It was taken out by argument.
- **A dozen slices every time.** In a cold start on the fleet every server was saturated, and there were 179 moves a second for 14 s, of about one leaf each. We infer that each target cut its slice into a dozen again, and that the crumbs were then joined.
  Now a surge in dealt slices must last 120 ms and is cut no finer than it needs, no slice is planned under a tenth of a server, and a server with traffic tidies one branch in two seconds.
  An overloaded cold start in the model then made 113 moves in place of 310, in one run each.

## What is left

The hottest row is an eighth of an event and stays on one home, whose backlog is the last to clear. A wide spread also costs a little while it lasts: the median was about 1 ms higher in one pair of runs of three.
