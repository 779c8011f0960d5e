# Overload

Lanes and strain have been replaced by [one window](../window.md). The lobby remains.

## The problem

Started cold at 1.5M operations a second, before the hot events had been spread, twelve servers served
322,000 a second and never recovered. Clients made 28 retries for each operation. An answer that came
after 200 ms found its attempt already repeated; the silent home was suspected, so the repeat went
through a follower; and the moves that would have cured it all queued behind the same traffic. The
limit of 20,000 operations a turn did not help, because a refusal costs a home most of what a lookup does.

## Options

| | |
|---|---|
| Stop reading sockets, and let TCP push back | Seconds of requests would sit in socket buffers, addressed to a home that no longer has their keys, with heartbeats' neighbours behind them. Not built |
| Wait longer while the server is heard from | Stops the retries, but not the queue, and slows a fail-over through a live follower. Not built |
| **A window at the caller for each group** | The queue forms where it is free, and is routed afresh as it drains |

## What was chosen

A client has a *lane* to each group (`client/lanes.h`; bd64968, which also brought the lobby). A home whose last turn took over 6 ms marks its
replies. A marked reply narrows the lane to 70% of what is in use, and an unmarked one widens it while
calls are queued. Lanes are by group and not by server, so that attempts lost at a dead leader do not
block a follower's own groups.

The same cold start then served 1,410,000 a second, with 0.0002 retries for each operation (single runs,
on a machine shared with other jobs).

Queues that have stood for 3 s at congested groups, with calls still joining them, are overload and not a surge, and from then on a call
that has waited 20 ms is refused. That was 1.5 s at first, but on a fleet a cold start took longer to spread, and
an outage's backlog was refused the moment that the outage ended. A group that is merely away marks nothing, and its calls wait for their deadlines. Loads are never
refused this way.

## Overload that moves

On the fleet at twice its capacity, calls were not refused: they waited out their whole time-out, a million at once. One machine showed the same
(a 32-core Xeon with other work; 100 clients, a round trip of 2 ms; single runs). There were two holes.

**Each lane had its own three seconds of grace,** and an overloaded cluster keeps moving its hot slices to other groups, so the grace began again and
again. Now the client has one measure of strain, which rises while any lane is backed up and falls while none is (3d55a2b).

**An overworked relay marks nothing,** so the lanes stayed wide while the queue stood in its sockets. Now lanes also narrow while every relayed read takes 60 ms
more than the quickest.

| | Offered | Served | In flight |
|---|---|---|---|
| 4 servers on 4 cores, before | 1,000,000 | 855,000 | 350,000 to 1,277,000; calls waited their 4 s |
| After | 1,500,000 | 852,000 | 40,000 to 74,000; refusals came within 0.4 s |
| 30 servers on 6 cores, before | 750,000 | 579,000 | 400,000 to 940,000; three leaders were deposed |
| After | 750,000 | 415,000 to 511,000 | about 33,000 |

So quick refusals cost throughput where packets are the limit, because a long queue makes full packets. The rest of the cure is to
[stop adding carriers](how-many-carriers.md). [The fleet's figures](../measurements/figures-of-0.2.0-on-a-fleet.md#beyond-capacity) are with both.

**Three mistakes, none of them seen in the measurements.** At first any late reply narrowed its lane. With every disk slow, writes are late
though nothing is queued, and `SlowServer.AmongOthersAsSlow...` had its calls refused. A burst just after an overload
[was refused](../bugs/bugs-found.md#a-burst-just-after-an-overload-was-refused). And the quickest read was never forgotten, so a path that got longer would have
narrowed the lanes for good.

**A fourth, which the peak showed.** In ten minutes at 27c5176, one opening in nineteen left 6% of the calls slow, which is the hottest leaf's share. Their backlog had
fallen from 160,000 to 25,000 when the three seconds ran out, and 8,257 calls were refused that were about to be served. Now a client whose
queues are down by a third from their longest waits three times as long. In a true overload they only grow.

**A fifth.** A slow spell at one home, followed at once by a fault, added up to an overload, and 16,448 calls were refused on the fleet. After a true overload, too, any one queue kept the refusals going, for 8 s.
Both were a twentieth of the traffic being judged like all of it. Strain is now counted apart for *wide* trouble, when a fifth of the calls queue, and for narrow, which gets nine seconds (ce81b8b).
On 25 machines, a pause and a one-way cut then cost no refusal, and the last came under 3 s after a surge. A lane's own grace, the first design, could not be brought back, since the slices still move.

**What is left.** For its first three seconds an overload cannot be told from an opening, so those calls wait, for up to 3.5 s. One that settles a third below its
first backlog, or that is narrow, is waited on for nine.

## The lobby

With lanes, the attempts lost at a dead leader hold up all behind them, so losing any more matters. A
follower used to pass continuations on to a leader that had long been silent, and each loss doubled the
caller's patience. Refusing them instead would bring them all back every few milliseconds, just when the
follower has an election to run. So a follower that has not heard its leader for 150 ms keeps them, for up
to half their patience, and they are served the moment that there is a new home.
