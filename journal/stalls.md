# Stalls, and the 95% of seconds

## The problem, and how it showed

Runs had a good p99 overall and still failed, because too many single seconds did not. A second is lost when 1% of its calls are late: when a server with a share *s* of the traffic stalls for
about 10 ms / *s* beyond the 25 that there are to spare. At 4% that is over a quarter of a second, and at 17% under a tenth. So the shares matter as much as the stalls.

A throw-away build had each server log its turns ten times a second, and clients a sample of their late calls with the relay and the group. Nearly every lost second had one culprit.

| Seen | Cause | Now |
|---|---|---|
| Six carriers where there had been 20, one with 260,000 operations a second | On quick machines the median carrier was under 45% busy, so one was retired every two seconds. Most of that "busy" is packets, whatever the load | None of the first number is retired for having time (e1f73be) |
| One relay with 17% of all operations, and saturated by the next opening; others with 2% | Clients left a relay for one that lagged 0.1 ms less, and never came back. That is nothing against 50 ms | They leave for 0.5 ms, and choose afresh every 15 s or so, the better of two (9e3cd38) |
| A relay's turns took 20 to 50 ms, for half a second | Its machine. Its clients waited, since nothing was late enough to retry | A client leaves after four gaps of silence. It costs nothing, as the replies still come (9e3cd38) |
| Turns of 60 to 140 ms at the hottest leaf's home, while the other server on its machine ran freely | Probably fresh pages; see below | The heap keeps what is freed (1cca4e4) |

The fleet, with the logging on, one run each. The second fleet had the first three changes, and the fourth on a third of its servers. They were different machines, of about the same speed
(18.1 and 18.4 µs of server CPU for an operation at 1.5M), and the first's runs were also trying other gaps by turns.

| | Offered | p99 ms | Seconds over the limit |
|---|---|---|---|
| Before | 1.5M | 27 / 27 / 36 | 7 of 121 |
| After | 1.5M | 31 / 31 / 39 | 1 of 38 |
| Before | 3M | 55 / 59 / 68 | 25 of 46 |
| After | 3M | 35 / 35 / 44 | 2 of 65 |

**Even shares cost the usual second 3 or 4 ms,** it seems, since slower machines get more to do. The changes were not measured one by one.

## Pages

jemalloc gives freed pages back after ten seconds, and the machine gives them back to its host. A server whose load leaps must then fault them in on its event loop, at 8 ms or more for a huge one. Each server
of one fleet got one of three settings, and all ran side by side at 3M. The figures are for homes of hot keys.

| | Faults a second on the loop | Tenths of a second with a turn over 10 and 20 ms, in 1,000 | Busy | Largest heap, MiB |
|---|---|---|---|---|
| As it was | 85 | 9.7, 2.4 | 44% | 500 |
| **Freed pages are kept** | 0 | 3.6, 0.7 | 43% | 553 |
| Kept, and no huge pages | 0.1 | 6.0, 0.5 | 45% | 480 |

Six of the nine long turns under the old setting had a fault in them. The turns of over 60 ms did not recur under any, so their cause is not proven. A thread that touches pages ahead of the loop was not built: while it
held its reserve, the loop would have had to find fresh ones. Pages are kept only with a memory figure of 1,024 MiB or more.

## Shorter waits, again

Three waits for a packet to fill are half of a read's latency. Settings were switched every four seconds within one run, so each has the same machines. The figures are the median second's p99, lookup / write, from 11 to 15 seconds each.

| | At 1.5M | At 3M |
|---|---|---|
| As committed: gaps of 5 ms, turns of 1.5 | 27 / 36 | 42 / 52 |
| Half the gap between clients and relays | 22 / 32 | 39 / 50 |
| The same, and turns of 1 ms | | 58 / 67 |
| Gaps of 4 ms | 25 / 35 | |
| Turns of 1 ms; of 2.2 ms | 25 / 34; 27 / 38 | |
| Writes' replies wait a third as long | 27 / 35 | |

Half the clients' gap is better on quick machines, where there is room anyway. It was not kept: it gave a relay up to 45,000 packets a second, and on slow machines [shorter gaps had lost](replaced/carriers.md#wrong-guesses).
Locking all gaps to one beat, so that the waits do not add up, came to 1 or 2 ms on paper once a missed beat is counted, and was not built.

## Wrong guesses

That the lost seconds were moves: there were a dozen every two seconds, and those seconds were no worse. That a saturated carrier made the spells of 6%: it was half idle until the moment that it stalled.
