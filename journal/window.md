# One window

A client has [a window](../src/client/windows.h) for the reads and one for the writes of each group. It narrows to 70% once in each round trip that brings a mark, and doubles in one that does not.
A server marks while two turns in a row have taken over 6 ms, or its machine adds over 50 ms. It spares whichever of reads and writes takes less of its time.
A queue is waited out until it holds three seconds of calls and is still growing. From then on, the excess is refused after 20 ms.
This replaced [lanes and strain](replaced/overload.md), with their wide and narrow trouble, and their timing of relayed reads.
A relay needs no window of its own: a home's marks pass through it to the clients, and its own congestion is in [its signal](signal.md).

[Marks and growth have changed since](few-waits.md), because sparing one kind starved the other.

## What changed, and why

| Before | Now | Because |
|---|---|---|
| One long turn marked | Two in a row | A slow sync ends in one long turn, which is a burst and no queue |
| Narrowed every 20 ms | Once for the attempts that were out | With a round trip of 100 ms it narrowed five times before the first could be felt |
| Reads and writes in one lane | Apart | Writes that wait for a disk held the places that reads needed |
| Overload was a time for which queues had stood | The span over which the queued calls came, if it is growing | A burst has no span, a closed loop's does not grow, and an outage's backlog shrinks. Each had needed a rule of its own |

Serving the newest call first in an overload was rejected by argument: callers that each wait for an answer would starve their oldest for ever.

## Measured

With `uniform` and wide records at 100,000 a second on one simulated machine, all syncs were slowed to 40 ms. In that second the reads' p99 was 19 ms before, and is 2 ms now. Neither run had an error, so the errors
that real machines showed with slow syncs were not reproduced, and are not shown to be cured.

**A surge of two seconds was too short.** At 900,000 a second on 30 servers of two cores, 4% of the calls were refused, where the old control refused none and let some wait 2.8 s. The time is three seconds again.
The median was 32 ms against 80, and an operation took 0.14 packets against 0.17.

**Overload.** Six simulated servers that just fail 600,000 a second of `uniform` under `route` served 520,000 to 670,000 when offered a million, with no more packets. But the calls that were served
waited seconds until the twelfth second, since that run's scale of 16 left each window few calls. It should be repeated on real machines.

## What is left

Trouble at one home used to get nine seconds, and now gets three of backlog. An overload whose ranges keep moving begins its three seconds again at each new group.
