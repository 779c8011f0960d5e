# Where a lost zone's leaders and relays go

**Decision.** A closed link is believed at once. A follower then [takes over](../src/control/takeovers.h) after 15 ms of silence, and the planner replaces a relay at its next tick.
A new relay is chosen first for sharing no group with another relay, and only then for its zone.
A relay that leads a group with a silent member [hands it](../src/control/replica_reconciler.cc) to any other member at once.
In [the simulated fleet](openings.md#a-fleet-in-the-simulator) at 6M, the p99 is within twice the usual 300 to 700 ms after a kill, where it was still 170 to 260 ms after 1.1 s.

## The problem

On the fleet, a zone's kill at 6M failed 477,000 calls in one run and 1.1M in the next. Placement had three parts in that.

| Cause | How it was known |
|---|---|
| The dead relays were replaced after 1.5 s, since the planner waited for five reports. Meanwhile 13 relays carried 570,000 calls a second each, and built a backlog | The fleet's metrics; in the simulator those relays stayed 100% busy |
| A killed leader was given fourteen gaps, or 112 ms, like one that stalls | By reading |
| A relay that won an election kept the group. The planner reorders no group that lacks a member, and the wanted leader was dead | By reading. The fleet's metrics show no relay with much work as a home, so it did not matter in that run |

Repair had no part: it begins after 30 s. Groups that lack one member still take hot slices.

## The options

| Option | |
|---|---|
| The planner reorders groups that lack a member | It would be late, and may itself have been lost. Every short outage would change the directory. Not built |
| **Members keep the lead off relays** | A leader that is no relay does not hand back to one while a member is silent, so the two cannot alternate |
| Keep half as many relays again, in reserve | Each relay costs every home a link, and [runs with 30](measurements/fleet-with-flat-calls.md) were bad. Not built |
| Replace a relay after two missed reports | A busy fleet's machines stall for that long. Not built |

## Measured

The slowest call, and the p99 of the calls that began in each tenth of a second after the kill, in ms. The usual p99 is 38. The three changes were measured only together.

| | Slowest | 0 | 0.2 s | 0.4 s | 0.6 s | 0.8 s | 1.1 s |
|---|---|---|---|---|---|---|---|
| Before, two seeds | 998; 1,189 | 580; 493 | 595; 465 | 543; 444 | 459; 480 | 394; 497 | 168; 255 |
| After | 376; 552 | 282; 309 | 142; 285 | 42; 216 | 42; 83 | 43; 41 | 41; 41 |

## What is left

- A zone that loses its power closes no link, so its relays are still replaced after five reports. After two, they are sent no clients.
- If the planner is lost too, its successor listens for five reports before it changes anything.
- A link that is merely reset costs a relay its place. Its clients go to another, and no call fails.

## A set with no fit survivor

On a later fleet (95aa7e7c) the same kill at 6M failed 407,925 calls in four seconds, where 3e478403 had failed none. That is about what one replica set is asked in that time, and one set stood out.
Its leader was killed. One survivor was losing over a quarter of its machine to the host, and the other was then chosen to replace a relay. Each of its groups had three elections, and ended on the relay.
No logs were kept. We infer that the relay won, handed the groups on by the rule above, and got them back because the other was slow.
The planner should not make a relay of a set's only fit survivor. That was not built.
