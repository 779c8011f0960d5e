# How many carriers

**Overturned by [one-plan](../one-plan.md).** There are no carriers any more: few homes on quick machines now follow from one objective.

## The problem, and how it showed

The first rule for [carriers](carriers.md) was the obvious one: if they are busy, add more. Offered 3M operations a second, the fleet
ended with 98 homes and 58 relays, and served a third of what it had served a minute before. Every home costs every relay a stream of
packets, so past some point another carrier makes all of them busier, and the rule feeds itself.

## The options

First on one machine: 30 servers on 6 cores of a Xeon with other work, 100 clients, a round trip of 2 ms, and about three times their
capacity. One run each.

| | Carriers | |
|---|---|---|
| If busy, add more | all 30 | Three leaders were deposed |
| Shrink when the work done falls to two thirds of its peak | 25 | |
| The same at a half, smoothed | 30 | They stayed afterwards, and a light run then had 137 errors |
| **Grow only while each would still do 85% of the most that each has done** (685ecc5) | 21, and 14 afterwards | Nobody was deposed, and the next run had no error |

The two that failed watch the total, and the total does not fall when carriers are added: it only stops rising. The work *for each* carrier
does fall. They were not committed. The planner passes the same yardstick to the relays, so that one which is busy but passes little on sends no clients away.

## Busy with what?

Then on half the fleet: 60 servers on 30 machines, 200 clients, a billion keys, fb73727's code. One run each, in this order.

| Offered | Served | Servers with over 1% of the lookups | p50 ms, lookup / write |
|---|---|---|---|
| 3.6M for 30 s | 2.2M at first, and 3.3M by the end | 19 | 28 / 41 |
| 1.5M | all | 19 | 15 / 21 |
| 2.0M | all | 27 | 17 / 24 |
| 2.4M | 2.33M | 41 | 20 / 29 |
| 2.6M | 2.42M | 45 | 26 / 40 |

So 45 homes served less than 19 had. The yardstick had only slowed the runaway, since it fades over two minutes. A look at every server in the last run showed why they grew at all:

| Server | Operations a second | Relayed | Busy |
|---|---|---|---|
| With cold keys only | 4,000 | none | 67 to 76% |
| A carrier | 50,000 to 68,000 | none | 63 to 89% |
| The busiest relay | 4,000 | 298,000 | 76% |

**A server that carried nothing was as busy as one that did.** A cold key is a packet each way and often a miss in the cache, and every server also follows
a dozen groups. That alone put all of them over the 65% at which carriers are added, and no number of carriers could have brought them under it.

So carriers and relays are now judged with a handicap: by the share that they use of the time that such a bystander has left (212251b). It is nothing
while bystanders are under a quarter busy, as they are at the reference peak.

## Wrong guesses

That the hottest leaf, with its 6% of all operations, was what failed from 2.4M on. In the last run no server had over 3%, and the busiest made 83,000 operations
a second, where the busiest of 19 had averaged 185,000. So answering that leaf's reads from copies at the relays was again not built. With the carriers held in check it was the limit after all, and [it was built](../shared-reads.md).
