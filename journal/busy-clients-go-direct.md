# A busy client goes past the relays

A client counts its own calls. If they come to 64 for each server that is no relay, in each gap, it sends them straight to the homes.
It goes back to its relay below half of that. A call that fails still tries a relay.
Four busy clients beside two relays were served 548,000 and 455,000 calls a second, where they had been served 399,000 and 401,000.
The clients of `onsale` are far below the threshold, on six servers and on a fleet.
A new client still begins by going direct.

## The problem

Once a crowd had brought relays, every client used them. A few heavy ones then filled the relays, whose links to the homes clogged: over 10,000 calls a second were refused, and a fifth were tried again.

## Measured

Four servers on [the slowed rig](small-clusters-spread.md#the-rig), with two relays and a gap of 5 ms fixed by hand, a million keys, and four clients. There was no crowd. The runs took 4 s, and alternated.

| Offered | Code | Served, thousands | p99, ms | Failed calls |
|---|---|---|---|---|
| 300,000 | Before | All; all | 648; 57 | 0; 0 |
| | After | All; all | 33; 638 | 0; 0 |
| 550,000 | Before | 399; 401 | Timed out | 667,000; 680,000 |
| | After | 548; 455 | 52; timed out | 0; 285,000 |

In the best run, clients' mirrors answered 70% of the calls, and in the others 9 to 20%. So part of its gain is theirs.

## The options

| Option | |
|---|---|
| Choose for each home | When an event opens, most of a client's calls go to one home. Hundreds of clients would then open links to it at once. Not built |
| **Choose by the mean over all homes** | It does not depend on where the heat is |

The threshold was reckoned, and not searched for: a packet each way costs a home some tens of microseconds, and a relay spends about half of one on a call.
