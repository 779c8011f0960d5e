# Gathered leaders

While the topology has relays, all the groups of one set of members are led by one of them. That makes a third as many links.
The leader is not a relay, and keeps off a machine that has another busy server or whose host takes much of its time.
One loop does this and the spreading that it replaces: each group goes to its cheapest member, until none moves (`balance/leaders.cc`).

## The problem

With 20 relays and 120 leaders there are 4,800 directed links between them, and at a gap of 5 ms those would carry 960,000 packets a second. With 40 leaders it is 320,000.

## Options

| Option | Result |
|---|---|
| Always gather | Not built. One machine's 12 servers would have four leaders, and every surge would wait two seconds or more for hand-overs |
| Gather, counting only neighbours (27a2c51) | On 100 machines: 40 leaders of 12 groups each, and 435,000 packets a second in all at 1.5M |
| Also count the time that a machine's host takes. **Chosen** | The mean leader's machine lost 0.13 to 0.26 of a core, and the mean follower's 0.34 to 0.57. Before, on another fleet, both lost about 0.4 |
| Spread leaders behind relays | At 3M on slow machines, beyond capacity, with 24 relays and a gap of 8 ms: p99 237 ms and 13 moves a second. Gathered, with 32 relays: 519 ms and 55. One run each |

At 3M the p99 was 82 and 89 ms before the last change, and 62 and 66 after it. That was another fleet, and cold reads became cheaper in between, so the change's own share is not known.

## How long a machine stays bad

The share of its time that each of 60 machines lost was read for 5 s in every 21, seven times. The best lost 0 to 1% each time, and the worst 26 to 69%. Most swung, as in 4, 35, 1, 0, 27, 50, 2.
So the planner's figure rises at once and falls over 20 s. A hand-over still takes two seconds, so a shorter spell is not escaped.

Staying is worth as much as one neighbour, because a leader's other groups draw each group back. That gives a margin of 12 points of stolen time without any further state.

## Planning less often

A busy home drew a plan after every 50 ms of work, and that made 10 to 20% of the time that loops spent in turns of over 3 ms. Work that goes on as before, within the comfortable load, now does not hurry the next plan.
Its gain was not measured alone. The first form also gave that credit to overloaded homes. Eight of the twelve cases of `PlanOfASurge.DoesNotPutTwoOnOneServer` failed with it, since a surge was spread later.
