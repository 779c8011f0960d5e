# Where a cold start's time goes

A relay now hands its groups over after two seconds even if it is saturated. It used to wait for 32.
A server counts its clients over about a second, and not over one report, so a crowd that is short of cores is still seen as a crowd.
In four cold starts each, relays led groups after 12 s in three before, and in none after 8 s now.
The first three seconds are no better: their p99 is still 0.1 to 1.9 s.
They go on handshakes, on going direct until relays are named, and on narrow windows. A new client should begin through a relay, which is not built.

## The trace

All 100 clients begin at once on [the slowed rig](small-clusters-spread.md#the-rig), at 260,000 calls a second, with 3 million keys and flat calls. This is one run, from counters that were printed in each client. The product has no such trace yet.

| Seconds | Calls that the median client has open | What it waits for |
|---|---|---|
| 0 to 0.5 | 400 | Its first answer, which takes 107 ms from its first attempt. Links are being opened, and first windows hold 16 calls |
| 0.5 to 1 | 680 | Homes, since all go direct. A round trip takes 94 ms |
| 1 to 2 | 1,000 to 1,260 | Relays, which are congested and still lead groups. 15 to 28% of answers bring a relay's mark, and 6% are refusals. Windows have narrowed to between 4 and 34, with a round trip of over 100 ms |
| 2 to 3 | 480 to 390 | The backlog |

## Relays that go on leading

A saturated leader puts a hand-over off for 16 times as long, to spare a surge. But a new relay is saturated because it both leads and relays, and its marks narrow every window of its clients.

## A crowd that is not counted

In three cold starts of six at 330,000, the planner named no relays for 10 s or more, while servers were 85 to 99% busy and calls timed out. [An earlier run](small-clusters-spread.md#what-the-planner-chose) probably failed in the same way.
Relays need 72 clients, weighted by their packets in one report. Going direct costs a client more, and clients that are short of cores take turns. In other runs we saw 100 of them counted as 25 to 71.
The rig's clients have the lowest priority, so it shows this more than real machines would. `Topology.ClientsThatTakeTurnsAreACrowd` fails without the longer count.

## Measured

Alternate runs of 12 s at 300,000. The two changes were not measured apart. All eight runs got relays, so these say nothing of the second.

| Code | p50, ms | p99, ms | Moves | Failed calls |
|---|---|---|---|---|
| Before | 42; 35; 52; 34 | 980; 729; 1,598; 809 | 37; 41; 34; 6 | 0; 0; 8,873; 0 |
| After | 37; 32; 32; 39 | 1,299; 952; 858; 611 | 17; 13; 17; 38 | 0; 0; 0; 0 |

## Tried, and left

- **Handing over at once,** without the two seconds, freed the relays within three. It would also hand groups straight back to a leader that had just stalled, so it was not kept.
- **Refusals for a clogged link** came to as much as 1% of calls at rates that were borne, and each narrows a window. With them off, one run's backlog was gone after 1 s and another's after 3 s, against 3 s with them. That is too little to judge by.
- **Near capacity, every other server looks full.** Servers that put their own load at 0.65 to 0.8 were offered to others at 0.8 to 0.95, so they were given nothing. Their calls waited 1 to 2 ms for a turn, and the saturated one's 5 to 18. That wait would tell them apart. The rig was too noisy to measure the gain.
- **`append`** at 70,000, behind two relays, had a median of 26 ms with its home 85% busy. The fleet's 846 ms was not reproduced.
