# Earlier runs on the fleet

Runs that [later ones](figures-of-0.2.0-on-a-fleet.md) replaced, as they were written up. First those of cfc03d5, when the floor was 33.8 ms.

## Every run

Latencies are for lookups / scans / writes, in ms, and leave out the first second after an opening. A failed call counts as its
time-out, which was 4 s after the first two runs. The summaries are in [results/fleet.jsonl](../../docs/results/fleet.jsonl), with those of
[the runs that led here](../replaced/carriers.md). [Older runs](../replaced/relays.md) are in the journal.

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
[The journal](../replaced/carriers.md) has the designs tried, and what is left to try.

## At 27c5176 and cdb8163

On slower machines than the latest: the floor was 30.0 ms before the runs, and 28.1 after.
Every figure is from one run. Unless stated, the commit is cdb8163.

| | Aim | Measured |
|---|---|---|
| Loading two billion keys | 10 minutes | 48 s |
| Counting them by scanning (27c5176) | | 2,000,000,000 |
| Disk for each key and replica, logs aside | 42 bytes | 33.8 with the logs |
| Largest anonymous memory, at the end of the ten minutes | 1 GiB and 64 MiB | 550 MiB for a server, 22 MiB for a client |
| Ten minutes at 1.5M: errors and wrong answers | none | none; 298,422 audited calls were checked too |
| p99 of lookups / scans / writes | 50 ms, and twice the floor (60 ms) | 37 / 38 / 46 ms |
| Seconds in which a p99 is over 50 ms | 5% | **79 of 581**, for writes |
| p99.9 | 150 ms | 58 / 59 / 68 ms |
| An opening, until under 1% of operations take over 50 ms | 1 s | 0.3 to 0.8 s in 17 of 19; **1.3 and 2.6 s** in the others |
| Operations for each CPU-second of the servers | 60,000 on one machine | 36,000 |
| Capacity | 3M | **About 1.5M, and under 2M** |

| Ten minutes at 1.5M | p99 ms | Errors | |
|---|---|---|---|
| 7ed58e4, an earlier fleet | 31 / 32 / 40 | 48,134 | |
| cfc03d5, that fleet | 32 / 32 / 40 | 0 | Met every rule |
| 27c5176 | 32 / 32 / 40 | 8,257 | All after one opening, [just before their turn](../replaced/overload.md#overload-that-moves) |
| cdb8163 | 37 / 38 / 46 | 0 | Too many late seconds |

The last two differ only in when a client refuses calls, and each had a fresh index. Why the second was 5 ms slower is not known.

### Every run

In order. Latencies are for lookups / scans / writes, in ms, and leave out the first second after an opening. A failed call counts as its
time-out of 4 s. No run had a wrong answer. Runs down to `append-100k` are of 27c5176, and those after `four-faults` had 118 servers.
All but the ten minutes and the faults raised their rate gradually in the warm-up (`--ramp`), and those of 14 s span an opening.
The summaries are in [results/fleet.jsonl](../../docs/results/fleet.jsonl), with those of the fleet above, which also had runs with a slow machine and a 10 ms round trip.

| Run | Thousands a second | Seconds | p50 | p99 | Errors | Within the limit |
|---|---|---|---|---|---|---|
| ten-minutes-27c5176 | 1,500 | 600 | 16 / 17 / 23 | 32 / 32 / 40 | 8,257 | no |
| onsale-2M-27c5176 | 2,000 | 14 | 21 / 21 / 29 | 819 / 827 / 885 | 213,007 | no |
| onsale-2.5M-27c5176 | 2,500 | 14 | 33 / 34 / 46 | 4,000 / 4,000 / 4,000 | 1,452,385 | no |
| onsale-3M-27c5176 | 3,000 | 14 | 47 / 48 / 67 | 4,000 / 4,000 / 4,000 | 4,860,156 | no |
| route-750k | 750 | 14 | 12 / 12 / 21 | 68 / 72 / 102 | 2,126 | no |
| repeat-750k | 750 | 14 | 13 / 14 / 24 | 78 / 88 / 130 | 55 | no |
| route-1M | 1,000 | 14 | 20 / 21 / 32 | 103 / 111 / 141 | 40,434 | no |
| repeat-1M | 1,000 | 14 | 21 / 22 / 34 | 135 / 152 / 199 | 3,979 | no |
| uniform-600k | 600 | 10 | 10 / 10 / 17 | 51 / 52 / 66 | 0 | no |
| uniform-840k | 840 | 10 | 21 / 21 / 32 | 95 / 96 / 116 | 0 | no |
| uniform-1080k | 1,080 | 10 | 33 / 33 / 53 | 186 / 190 / 219 | 0 | no |
| hotkey-1.5M | 1,500 | 10 | 30 / 51 | 590 / 565 | 0 | no |
| append-100k | 100 | 10 | 21 / 22 / 38 | 182 / 186 / 221 | 0 | no |
| ten-minutes-cdb8163 | 1,500 | 600 | 18 / 18 / 25 | 37 / 38 / 46 | 0 | no: 79 of 581 seconds |
| four-faults-cdb8163 | 1,500 | 135 | 18 / 19 / 26 | 40 / 41 / 49 | 16,448 | no |
| surge-to-4.5M | 1,200 | 48 | 55 / 57 / 80 | 4,000 / 4,000 / 4,000 | 37,791,928 | no |
| route-500k | 500 | 14 | 5 / 5 / 11 | 40 / 40 / 70 | 0 | no |
| repeat-500k | 500 | 14 | 5 / 5 / 10 | 41 / 44 / 72 | 0 | no: 1 of 13 seconds |
| uniform-420k | 420 | 10 | 5 / 6 / 10 | 24 / 25 / 34 | 0 | no: 1 of 10 seconds |

`route` and `repeat` are `onsale` under those policies, which use no relays. Neither met the limit at the lowest rate tried, so there is no ratio. At a third
of the peak, their p99 was higher than `adaptive`'s at all of it. **`hotkey` and `append` are far over the limit** with 400 clients, and why was not examined.

### Faults at the peak

One run at 1.5M a second, with no wrong answer. The machines were the four busiest when it began, and the last three may have had less to do by the time of their faults.

| At | Fault | Aim | Measured |
|---|---|---|---|
| 22 s | The busiest machine is cut off, and then loses its power | Its keys answer in 1 s | The slowest call took 0.72 s, and none failed |
| | | p99 is back in 5 s | 1.0 s |
| | | Three copies in 5 minutes | Within 51 s, under load, of which 30 were patience |
| | | In flight | 29,000 at the loss, and 59,000 at most |
| 44 s | A pause of 5 s | 1 s | The slowest call took **1.02 s**, and none failed |
| 74 s | A disk at 50 operations a second, for 14 s | p99 is not held over the limit | At most 0.5% of calls took over 50 ms in any second |
| 108 s | A one-way cut of 6 s | 1 s | **16,448 calls were refused**, over three seconds |

The cut met a spell in which 4% of calls had already been slow for two seconds, so the clients took the two together for an overload. There were two more such
spells with no fault, at 56 and 94 s, of four and six seconds. They look like one saturated carrier each, but that was not shown.

### Beyond capacity

`--rate 1200000 --surge 4500000 5 30`: three times capacity for 30 s.

| Aim | Measured |
|---|---|
| 80% of capacity is still served | 2.6 to 3.8M in every second, which is over 170% |
| The rest is refused quickly | Calls of the first four seconds waited up to 2.8 s. After that the slowest refusal of each second took 0.2 to 0.7 s, and up to 1.5 s after an opening |
| Memory stays bounded | 612 MiB for a server, in one sample; 0.2 to 0.35M calls in flight, after 3.9M at first |
| No healthy home is deposed | Every group had the same leader afterwards |
| All is normal 5 s later | The whole rate was served after 4 s, but **a few calls were refused until 8 s** |

### Growth

`uniform`, with 17 million keys for each server and ten clients for every three; the last number in a name is the rate for each server. These are steps, not searches, with a time-out of 2 s. The
three clusters ran side by side. A step at 3,500 failed to start on all of them.

| Run | Thousands a second | Seconds | p50 | p99 | Errors | Within the limit |
|---|---|---|---|---|---|---|
| growth-cdb8163-15-5000 | 75 | 10 | 5 / 6 / 10 | 18 / 19 / 23 | 0 | yes |
| growth-cdb8163-15-7000 | 105 | 10 | 8 / 8 / 14 | 35 / 37 / 41 | 0 | no: 1 of 10 seconds |
| growth-cdb8163-15-9000 | 135 | 10 | 11 / 11 / 19 | 74 / 77 / 85 | 0 | no |
| growth-cdb8163-30-5000 | 150 | 10 | 6 / 6 / 10 | 20 / 21 / 26 | 0 | yes |
| growth-cdb8163-30-7000 | 210 | 10 | 9 / 10 / 17 | 46 / 49 / 54 | 0 | no: 1 of 10 seconds |
| growth-cdb8163-30-9000 | 270 | 10 | 13 / 13 / 23 | 76 / 79 / 89 | 0 | no |
| growth-cdb8163-60-5000 | 300 | 10 | 12 / 12 / 19 | 2,014 / 2,015 / 2,010 | 69,677 | no |
| growth-cdb8163-60-7000 | 420 | 10 | 36 / 37 / 56 | 2,015 / 2,015 / 2,010 | 369,023 | no |
| growth-cdb8163-60-9000 | 540 | 10 | 32 / 33 / 54 | 2,011 / 2,015 / 2,005 | 120,555 | no |

So 30 servers kept pace with 15: both passed at 5,000 a server and failed at 7,000. The cluster of 60 failed with errors at every step, for a reason that was not found; another of
that size passed at 5,000 (`half-uniform-300k`, below). The whole fleet just failed at 3,500 and at 5,000 (`uniform-420k` and `-600k`, above).
**The aim of 80% at 120 servers is missed.** [Relays were tried](growth.md), and did not help.

### Half the fleet

60 servers, 200 clients and a billion keys on 50 other machines, at fb73727, in order; the `relayed` runs had the client of 9f17eb4. These bore more than the whole fleet, perhaps because half the clients and half the relays make far fewer packets.

| Run | Thousands a second | Seconds | p50 | p99 | Errors | Within the limit |
|---|---|---|---|---|---|---|
| half-uniform-300k | 300 | 8 | 5 / 6 / 10 | 25 / 25 / 39 | 0 | yes |
| half-uniform-450k | 450 | 8 | 6 / 6 / 12 | 30 / 30 / 46 | 0 | no: 3 of 8 seconds |
| half-uniform-relayed-450k | 450 | 8 | 18 / 18 / 25 | 39 / 39 / 48 | 0 | no: 2 of 8 seconds |
| half-uniform-relayed-700k | 700 | 8 | 20 / 20 / 28 | 52 / 53 / 63 | 0 | no |
| half-route-500k | 500 | 8 | 6 / 6 / 12 | 19 / 19 / 30 | 0 | yes |
| half-route-800k | 800 | 8 | 8 / 8 / 15 | 21 / 22 / 34 | 0 | yes |
| half-onsale-800k | 800 | 34 | 12 / 12 / 18 | 20 / 20 / 27 | 0 | no: 2 of 33 seconds |
| half-surge-to-3.6M | 800 | 48 | 28 / 28 / 41 | 4,000 / 4,000 / 4,000 | 23,481,253 | no |
| half-onsale-1.5M | 1,500 | 14 | 15 / 15 / 21 | 29 / 30 / 41 | 0 | no: 2 of 13 seconds |
| half-onsale-2M | 2,000 | 14 | 17 / 17 / 24 | 36 / 37 / 46 | 0 | no: 1 of 13 seconds |
| half-onsale-2.4M | 2,400 | 14 | 20 / 21 / 29 | 4,000 / 4,000 / 4,000 | 978,155 | no |
| half-route-1.1M | 1,100 | 14 | 11 / 12 / 20 | 41 / 41 / 59 | 0 | no: 2 of 13 seconds |
| half-route-1.5M | 1,500 | 14 | 16 / 16 / 28 | 66 / 69 / 87 | 135,003 | no |
| half-uniform-700k | 700 | 8 | 10 / 11 / 18 | 48 / 49 / 61 | 0 | no: 3 of 8 seconds |
| half-uniform-relayed-1M | 1,000 | 8 | 26 / 26 / 36 | 119 / 119 / 130 | 0 | no |
| half-append-100k | 100 | 8 | 10 / 10 / 16 | 25 / 26 / 33 | 0 | no: 1 of 8 seconds |
| half-onsale-2.6M | 2,600 | 24 | 26 / 27 / 40 | 4,000 / 4,000 / 4,000 | 4,363,231 | no |
