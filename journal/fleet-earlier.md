# The fleet at cfc03d5

Runs that [later ones](../docs/performance.md) replaced, as they were written up. The floor was 33.8 ms.

## Every run

Latencies are for lookups / scans / writes, in ms, and leave out the first second after an opening. A failed call counts as its
time-out, which was 4 s after the first two runs. The summaries are in [results/fleet.jsonl](../docs/results/fleet.jsonl), with those of
[the runs that led here](carriers.md). [Older runs](relays.md) are in the journal.

| Run | Thousands a second | Seconds | p50 | p99 | Errors | Within the limit |
|---|---|---|---|---|---|---|
| ten-minutes-7ed58e4 | 1,500 | 600 | 17 / 17 / 24 | 31 / 32 / 40 | 48,134 | no |
| ten-minutes | 1,500 | 600 | 16 / 17 / 23 | 32 / 32 / 40 | 0 | yes |
| onsale-2.5M | 2,500 | 35 | 57 / 59 / 86 | 4,030 / 4,030 / 4,030 | 3,254,204 | no |
| onsale-3M | 3,000 | 35 | 110 / 116 / 166 | 4,030 / 4,030 / 4,030 | 23,641,230 | no |
| route-after-overload | 750 | 12 | 15 / 15 / 29 | 109 / 112 / 172 | 11,617 | no |
| repeat-after-overload | 750 | 12 | 14 / 15 / 27 | 254 / 270 / 307 | 14,882 | no |
| route-1M-after-overload | 1,000 | 12 | 21 / 22 / 40 | 369 / 377 / 422 | 0 | no |
| repeat-1M-after-overload | 1,000 | 12 | 19 / 19 / 35 | 201 / 205 / 295 | 0 | no |
| onsale-2M | 2,000 | 65 | 28 / 28 / 37 | 3,801 / 3,932 / 3,899 | 1,209,772 | no |
| four-faults | 1,500 | 135 | 17 / 17 / 24 | 32 / 33 / 41 | 0 | no |
| route | 750 | 10 | 13 / 13 / 26 | 113 / 117 / 143 | 0 | no |
| repeat | 750 | 10 | 23 / 24 / 45 | 4,000 / 4,000 / 4,000 | 316,454 | no |
| hotkey | 3,000 | 10 | 31 / 60 | 573 / 770 | 0 | no |
| append-stray-key | 150 | 10 | 24 / 24 / 56 | 178 / 178 / 233 | 0 | no |
| uniform | 480 | 10 | 6 / 6 / 12 | 27 / 27 / 35 | 0 | yes |
| slow-machine | 1,500 | 28 | 18 / 18 / 26 | 36 / 36 / 46 | 0 | no |
| round-trip-10ms | 1,500 | 20 | 37 / 37 / 54 | 59 / 61 / 79 | 0 | no |
| append | 150 | 10 | 23 / 23 / 52 | 236 / 236 / 299 | 0 | no |

The index was loaded afresh for each of the first two runs, and for `onsale-2M`. The runs after `four-faults` had 118 servers.
`route` and `repeat` are `onsale` under those policies, which use no relays. `hotkey` has no scans.

In `append-stray-key` the benchmark counted 729 wrong answers. Those that it gave as examples were scans that reached a key that was not its own: the script that
starts runs had left one at the end of the index. With that key deleted, `append` had none, and nor did any other run.

**Do not read the `route` and `repeat` rows as a win.** Before there were carriers, both served 1M a second with a p99 of 48 to 91 ms, on a quieter
fleet. The machines, the earlier runs' leftovers, or the carriers and their pacing may be to blame; which is not known.

## Faults at the peak

One run at 1.5M a second, with no error and no wrong answer; 68,592 audited calls were checked. Over the whole of it, p99 was 32 / 33 / 41 ms. The
machines were the four busiest when it began, and the last three may have had less to do by the time of their faults.

| At | Fault | Aim | Measured |
|---|---|---|---|
| 24 s | The busiest machine is cut off, and then loses its power | Its keys answer in 1 s | The backlog began to fall after 0.7 s. The slowest call took **1.21 s** in one tenth of a second, and at most 0.81 s in the others |
| | | p99 is back in 5 s | 1.1 s |
| | | Three copies in 5 minutes | 51 s, under load, of which 30 were patience |
| | | In flight | 25,000 at the loss, and 58,000 at most |
| 53 s | A pause of 5 s | 1 s | The slowest call took 0.56 s |
| 81 s | A disk at 50 operations a second, for 14 s | p99 is not held over the limit | Under 0.2% of calls took over 50 ms in any second, an opening aside |
| 111 s | A one-way cut of 6 s | 1 s | The backlog began to fall after 1.0 s; the slowest call took **1.33 s** |
| Another run | Eight busy loops of higher priority on the busiest machine, from 10 s on | p99 is not held over the limit | p99 of 36 / 36 / 46 ms; that of writes was over in 2 of 28 seconds |

For five seconds before the first fault, 0.2% of calls were slow, on every client machine, and the slowest took 1.2 s, which is six unanswered attempts. **The cause is not known.**

## Beyond capacity

The aim is that at three times capacity, 80% of it is still served, the rest is refused quickly, and all is normal 5 s later.
Three times was not run, because **twice already misses that.** Offered 3M a second, the fleet served 2.3 to 2.7M until an event opened, and then 0.7 to 1.3M.
Calls waited for their whole time-out. Every saturated carrier was given another, until 98 servers were homes and 58 were
relays, which multiplies the packets that were the trouble.

## Growth

`uniform`, with 17 million keys for each server and ten clients for every three. These are steps of 10 s, not searches. The first three clusters ran side by side, at d6a6f24 with extra logging.

| Servers | Highest rate within the limit | Next that was tried, and failed | For each server, against 15 |
|---|---|---|---|
| 15 | 135,000 | 150,000 | |
| 30 | 210,000 | 240,000 | 78% |
| 60 | none | 300,000: the write p99 was over in 2 of 10 seconds | under 56% |
| 118 | 480,000 | none | at least 45% |

**The aim of 80% is missed.** Each operation is a packet each way, so the machines' tunnels are the limit, and p99 follows the slowest machine, of which a larger cluster has more.
No other design was tried for this.

## What limits it

Packets: the tunnel takes more processor time than the servers do. After that, the hottest leaf, which has 6% of all operations and one server.
[The journal](carriers.md) has the designs tried, and what is left to try.
