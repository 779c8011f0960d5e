# Relays that answer reads

**Relays now [mirror whole ranges](mirrors.md) instead.**

## The problem, and how it showed

The hottest row takes 6% of all operations, and no move can divide it. Above the peak, runs kept failing in one way: after an opening, about 6% of the calls
queued for seconds while the rest were served. That share was the clue. It had been set aside once, when [another failure](replaced/how-many-carriers.md#wrong-guesses) hid it.

## The options

| | |
|---|---|
| Divide the leaf | Already done after a second of saturation. But a scan of the row then visits several homes, and the scans' p99 passes the writes' |
| Each client copies the leaf | At 1.5M a client reads it 180 times a second, and everybody writes it 18,000 times. Each read would need its own check, and bring a new copy. Not built |
| Followers answer reads | Three servers, not one, but each read still costs a packet's share there and a word with the leader. Not built |
| **A relay answers from a copy, with one check for each packet** (9ae10f4) | The relay holds these reads for up to 5 ms anyway. Up to 20 of them become one check, and nothing waits any longer |

A home names a leaf to the relays once it has 9,000 reads a second. That is three for each relay's packet, at any size of cluster, since the relays and their gap
grow together. The copy comes whole, not as a patch: the row changes entirely between two checks, and 4 KB is less than ten scans' replies. A scan that might run past the
leaf is shipped as before, since it would otherwise take two round trips.

## What it gained

The fleet, on 9ae10f4's code with logging and a switch for this. One run each, in this order, each spanning an opening. Latencies are lookup / write.

| Offered | Shared | Seconds | p50 ms | p99 ms | Slowest call of the opening | Errors |
|---|---|---|---|---|---|---|
| 2M | yes | 44 | 17 / 25 | 29 / 39 | 0.36 s | 0 |
| 2M | no | 14 | 17 / 24 | 29 / 39 | 0.67 s | 0 |
| 3M | yes | 48 | 20 / 28 | 55 / 68 | 0.75 s | 0 |
| 3M | no | 14 | 22 / 30 | **909 / 1,065** | 2.5 s | 6 |

Relays answered 16% of all operations at 1.5M, and 22% at 3M. The hottest leaf's home was left with about 74,000 a second of its 180,000, half of them writes.
**Below that home's limit it gains nothing:** at 2M the p99 was the same, and the servers spent 16.6 µs on an operation against 16.0.
What remained at 3M was [stalls](stalls.md).

## Checks go through relays too

`hotkey` at 1.5M had a p99 of 590 ms. Clients rightly used copies, but their checks went direct, and 45,000 packets a second met one machine. Now a check takes the relay unless it asks
for a lease (e73e68a). **That was the wrong guess:** the p99 was still 463 ms. The logs then showed a stall of 400 ms every two seconds, on the dot. The planner was retiring a carrier at each review, and
always chose the one that lagged most, which was the only one with any work. With [that mended](stalls.md) the p99 is 23 ms. The relayed checks stayed, as the home now gets 4,000 packets a second; whether it would
pass without them was not tried.

## What went wrong

- A relay passed the home's advice to copy a leaf on to every caller. A home that has just met a leaf knows of no writes, so that could set 400 clients asking for leases at once. Bursts of direct packets at
  busy homes pointed to it. Advice is now passed on only with an unchanged leaf (701da6c).
- A hostile review found no wrong answer, but four flaws (a4fac9b). One caller's patience or epoch could spoil the check for all. Neither the bytes held nor those answered had a bound. And the other half of a
  leaf that split was never shared again.
- Random simulation catches a relay that does not wait for its check, in 29 of 400 seeds. It misses one that lets a read join a check which has left, so directed tests cover that.
