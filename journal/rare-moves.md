# Moves are rare, and keys are dealt out once

**Decision.** A surge [deals out](../src/balance/surge.h) only keys that have not been moved for their traffic before, and only if those are most of the server's work. They may go to any server that is not saturated.
A server's other work counts towards a surge, and a stall's delay no longer counts as load.
Short of saturation, a busy server gives keys away only once it has half the spare time of the median server. A plan may fill a target to 0.9, but uses no room of under 0.05.
In the simulator, six stalls cause 0 to 2 moves where they caused 2 to 12, and an overload 1 to 6 where it caused 11 to 16. No fleet has run this.

## The problem

After some minutes of overload, [a fleet](measurements/fleet-with-flat-calls.md) went on making 28 to 57 moves a second, and served two thirds of what it had borne. Its hosts stalled servers for 100 to 1,000 ms.
The moves were not traced there. These causes come from reading, and from traces of simulated servers that run out of time.

| Cause | Now |
|---|---|
| The backlog of a stall looks like a surge. A guard made such a surge last, but only if dealt slices were most of the server's work, which at a leader with cold keys they seldom are. Each slice costs a second move when it is joined again | Dealt slices are left to the usual plan, after 120 ms. So are scattered keys |
| One round that ended with a stall put up to 40 ms into the mean delay. That made a half-idle server seem 90% loaded, for seconds | A round counts for at most three times the mean, and a millisecond |
| Near capacity the plan evened out differences of a tenth, with moves of 1 to 4% of a server | The two rules in the decision's third line |
| A surge was a home's own operations asking for a whole server. A server that spends 70% of its time following and relaying was saturated long before that, and then all others were too full to be dealt to | Its other work counts, and only saturated servers are passed over |

## Coming to rest

`BusyServers.ComeToRestNearTheirCapacity` allows two moves in the third and fourth seconds at 60% of capacity. Its text has not changed.
It charges a write once, but the meter's least cost counted four times: twice at the home, and at each follower. It now counts once, so the plan sees the loads that the story means.

| Code | Seeds that pass |
|---|---|
| Before | 17 of 23 |
| The least cost counts once | 2 of 6 |
| That, and a plan must add half to the server's spare time | 12 of 12, four with no move to spare. A lasting load of 0.62 was no longer spread to idle servers |
| The same, but a plan aims for that much | 14 of 15 |
| That, and a plan's credit decays in 0.3 s | 14 of 15 |
| The least cost, and half the median's spare time | 30 of 30 |
| **That, with the rest of this entry** | 29 of 30 |

The late moves nearly all went to the opening's first home, which had dealt everything out. Rent-or-buy delays a move that saves little, so those trickle on for seconds unless a rule excludes them.
In the seed that fails, one server's plans came to nothing for a second, as its targets seem to have declined. A target now takes a slice if it stays a tenth below the source, which did not mend that seed.
Since [openings are dealt by room](openings.md#a-fleet-in-the-simulator) and calls move flat, 24 of 30 seeds pass; which of the two did that is not known. The six others make three to six moves.
Nearly all of those leave servers at loads of 0.8 to 0.9, where the rule of half the median's spare time begins. Such a server crosses that line by the noise of its samples, at any time.
That was the guess, and it was at best incomplete. A line that rises once a load has been borne (462352b5) changed nothing: the same 7 seeds of 30 failed with and without it, so it was taken out.
Three of four failing seeds that were traced had a hand-over for slowness. The story charges a server by pausing it, so a busy one looks starved, gives all its groups to its followers, and those must then shed keys.
With the detector off, 3 seeds fail, again with and without the line. So the story should charge the server's clock instead; the last three are not explained.
The price is that one server may stay at 0.2 while most are at 0.7 and some at 0.8.

## Each change's gain

Moves in `RideOutStallsWithFewMoves` and `MoveLittleWhileAllAreOverloaded`, and the calls that were still open when the overload ended. Each cell is over 3 to 12 seeds.

| Each with those above | Stalls | Overload | Open calls, thousands |
|---|---|---|---|
| Before | 2 to 12 | 11 to 16 | 7 to 11 |
| Dealt once, and no small room | 2 to 10 | 0 to 3 | 6 to 15 |
| Only lasting delay, and targets up to 0.9 | 0 to 2 | 1 to 6 | 7 to 14 |

So fewer moves served no more calls in that overload, where a move costs no processor time. The surge's new trigger and targets have unit tests, and were not measured alone.

## What is left

A stall still deals out a warm range that has never been moved, once. Demand does not say over how long its calls came, which would tell a backlog from a rise.
A crumb with traffic is joined only to a neighbour that is under half loaded.
