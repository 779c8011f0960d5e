# Gathered leaders

[A small cluster no longer gathers them](small-clusters-spread.md).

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

A leader's other groups draw each group back, which gives a margin without any further state. It is 15 points of stolen time.

## A neighbour counts twice

At first staying was worth as much as a neighbour. So a leader that had fled to a shared machine left it only for one that lost no time at all, and 33 of 60 busy servers came to have a busy neighbour.
These are mean waits in ms, from each second's reports over 143 s at 2.5M (d19af22). Cells of under 20 samples are left out.

| Server, and its neighbour | Under 10% stolen | 10 to 20% | 20 to 30% | 30 to 40% |
|---|---|---|---|---|
| A relay, alone | 0.5 | 0.9 | 1.3 | 1.8 |
| A relay, beside a leader of cold keys | 0.9 | 1.6 | | |
| A hot home, alone | 0.4 | 0.8 | 1.5 | 2.6 |
| A hot home, beside a relay | 1.0 | | | |
| A hot home, beside another | 0.6 | 2.0 | | |

So a neighbour costs about as much as 12 points of theft, and suffers as much itself. It now counts twice. The margin rose from 12 points, at which about one set changed its leader in each second.

## Planning less often

A busy home drew a plan after every 50 ms of work, and that made 10 to 20% of the time that loops spent in turns of over 3 ms. Work that goes on as before, within the comfortable load, now does not hurry the next plan.
Its gain was not measured alone. The first form also gave that credit to overloaded homes. Eight of the twelve cases of `PlanOfASurge.DoesNotPutTwoOnOneServer` failed with it, since a surge was spread later.
