# An opening is dealt out wide, in one step

A home that falls 15 ms behind cuts its hot keys into [12 to 32 slices](../src/balance/surge.h), and moves them all at once. Each has spare targets.
Shares follow the servers' room, no cut falls in a hot row, and a standing queue counts as load: [the last part](#a-fleet-in-the-simulator) has those changes, and the parts before it are of the first design.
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

## A fleet in the simulator

At 6M on the fleet, openings still had calls of 1.2 to 1.9 s. To trace them, the simulator ran 120 servers with 20 relays, 40 gathered leaders, a gap of 8 ms and a round trip of 2 ms.
The traffic was the benchmark's, from 40 clients, and one call stood for 50. Each host's clock was charged 0.9 µs for a read, 2.2 for a write, 1.1 for a relayed call, 2 for one sent on as a continuation, and 30 for a packet.
Its median was then 22 ms, against the fleet's 35. It has no stalls, slow machines or cold reads, and charges nothing for a call that is forwarded flat. The program reached into private members, and was not kept.

| Step, in ms from the opening | Before |
|---|---|
| The first windows of calls arrive | 12 |
| Clients have had an answer, and state their queues | About 40 |
| The deal, in 12 to 15 slices, by an estimate of 1.5 to 3 servers' work where there were 3.5 to 6 | 40 to 80 |
| Sealed | 10 more |
| Adopted | 27 to 60 more |
| The source has passed on what waited there | 250 to 400 |
| The targets with the hottest rows have cleared their backlogs | 400 to 1,200 |

The last step is the longest, and it had three causes.

- **Targets were filled by the estimate.** Now there is a slice for each server that has room, and the work is dealt as if it would fill them all. A target is told of twice the estimate, so that it does not take the hottest slice of two homes.
- **Cuts fell in hot rows.** On the fleet 426,000 scans a second crossed a cut. The homes that stayed 90% busy with 60,000 to 170,000 calls a second, where others served 400,000, were the two sides of such cuts.
  A regression of busy time, over 2,858 half seconds of homes, gave 1.1 µs for a call, 0.8 for sending a scan on and 2.2 for receiving it. The plan had priced a crossing as one read, at the target alone. It is now three, shared by both sides.
- **A home that just kept up was in no surge,** though it had no time left for its backlog. One stayed at 100% for a second. A loop that is 95% busy, and whose arrivals wait 3 ms for their turn, now counts a quarter of its time more.

These are slowest calls in ms, one for each seed. The rows do not add up to one series, since [flat moves](flat-moves.md) came between the third and the fourth.

| Each with those above | `drop` at 6M, seeds 1 to 3 | Seeds 4 and 5 | `onsale` at 6M, seeds 1 to 3 | At 7.5M |
|---|---|---|---|---|
| Before | 831, 454, 806 | | 401, 385, 557 | |
| Shares by room, and the price of a cut | 316, 738, 508 | | 437, 353, 661 | |
| A standing queue, and twice the estimate | 316, 459, 763 | | 355, 510, 640 | |
| Flat moves, without the standing queue | 195, 291, 328 | 401, 1,075 | Not run, 247, 547 | 287, 326 |
| **With it** | 292, 292, 384 | 416, 597 | Not run, 248, 406 | 270, 237 |

So the changes help `drop`, and alone they do nothing for `onsale`, whose time went at the source. The standing queue cuts the worst cases, and costs the mild ones a little: it sometimes divides a hottest row that would have drained.
A fleet must show what the price of a cut gains, since this model has few such cuts.

**Among full servers** a queue mostly comes of a stall, and moves and changes of relay made it last for seconds on one machine. So while every other server's load is over 0.7, a standing queue counts for nothing, and a surge in keys that were dealt before must last 500 ms.
No client is sent to another relay while all are 80% busy.

Six real servers on a core each, with 50 million keys, 100 clients and TLS, ran `onsale` for 14 s with one opening. These are p99s in ms, in three runs by turns, of all this part's changes together.

| Offered | 47134cea | 2667d605 |
|---|---|---|
| 800,000 | 83, 82, 83 | 79, 57, 67 |
| 950,000 | 131, 152, 135 | 108, 143, 118 |
| 1,100,000 | 156, 240, and 244 with 3,680 failed calls | 135, 168, and **timed out, with 194,505 failed** |

In that last run a call cost 5.2 µs, which is 95% of the six cores; the others at that rate had 4.7 to 4.9. It was not traced.

**Not built.** Ending a round after 4 ms of excess would notice an opening about 35 ms sooner, but the bursts of an 8 ms gap are as large. The hottest row of `drop` needs most of a home, so its backlog still takes some hundreds of milliseconds to clear.
