# The figures of 0.2.0 on a fleet

**These figures are for release 0.2.0 and the code just before it.** The control of load has since been replaced. On slower fleets the new control has a lower median, but slower openings,
and [it has not yet met the limit at the peak](new-control-on-fleets.md). Every read now also waits for [a round trip between servers](../bugs/L6-paused-home-reads-stale.md).

**Commit 692de39 served the peak, within every rule.** On 100 machines with two billion keys, roamtree served 1.5M operations a second for ten minutes with no error and no wrong answer, at a
p99 of 27 to 35 ms against a limit of 50. It also served **3M** with no error and a p99 of 38 to 47 ms, but too many single seconds were late for that to count as its [capacity](../../docs/benchmarking.md#capacity).

Fleets differ, and this was a quick one. [Older code on slower machines](fleet-earlier.md) only just carried the peak, and 692de39 was not run on those.
For one machine, see [its own entry](figures-of-0.2.0-on-one-machine.md).

## The fleet

100 virtual machines of 4 cores, on shared hosts. 60 hold two servers each, and 40 hold ten clients each. The round trip was set to 2 ms.
Packets pass through a tunnel in user space, on the same cores.

**The floor** is a program with `onsale`'s shape of traffic and no tree or disk behind it. On these machines, at 1.5M a
second through relays, its median client's p99 was **22.2 ms**.

```sh
roamtree serve --dir DIR --listen 0.0.0.0:PORT --advertise HOST:PORT --join A,B,C --insecure     # twice on each of 60
roamtree init
roamtree-bench load --workload onsale --keys 2000000000 --part $I/40 --timeout 60        # on each of 40
roamtree-bench run  --workload onsale --keys 2000000000 --part $I/40 --clients 400 --rate 1500000 \
                    --seconds 600 --warmup 5 --p99-ms 50 --start-at $T --json
```

Every figure is from one run. Unless stated, the commit is 692de39.

| | Aim | Measured |
|---|---|---|
| Loading two billion keys | 10 minutes | 35 s |
| Counting them by scanning | | 2,000,000,000, in 7 s |
| Disk for each key and replica, logs aside | 42 bytes | 33.9 with the logs |
| Largest anonymous memory, near the end of the ten minutes | 1 GiB and 64 MiB | 567 MiB for a server, 23 MiB for a client |
| Ten minutes at 1.5M: errors and wrong answers | none | none; 298,327 audited calls were checked too |
| p99 of lookups / scans / writes | 50 ms, and twice the floor (44 ms) | 27 / 27 / 35 ms |
| Seconds in which the writes' p99 is over 50 ms | 5% | 10 of 580 |
| p99.9 | 150 ms | 53 / 54 / 63 ms |
| An opening, until under 1% of operations take over 50 ms | 1 s | 0.2 to 0.6 s, in all 19 |
| Operations for each CPU-second of the servers | 60,000 on one machine | 51,000; and 69,000 at 3M |
| Capacity | 3M | **Not confirmed above 1.5M.** See below |

![Operations served and in flight, and the slowest, through the ten minutes](../../docs/results/fleet-ten-minutes.svg)

### Capacity

3M ran for 68 s, through three openings, with its p99 within the limit. But the writes' p99 was over in 9 of its 65 seconds, and three are allowed. 2.75M, run later, did no better, and nothing between that
and the peak was tried. On another fleet, a build of 9e3cd38 with logging **did meet every rule at 3M** (`trial2-3M`, below). At 3.5M the p99 is far over.

Late seconds are [stalls of single machines](../stalls.md), and near 3M the usual second is within 7 ms of the limit, so a small one is enough. Half of a read's time is spent waiting for packets to fill, and
[shorter waits](../stalls.md#shorter-waits-again) cost more packets than they save. The limit before that was [the hottest row](../shared-reads.md).

### Every run

In order. Latencies are for lookups / scans / writes, in ms, and leave out the first second after an opening. A failed call counts as its time-out of 4 s. A run that is not within the limit
shows the first rule that it broke. No run had a wrong answer. All but the ten minutes raised their rate gradually in the warm-up (`--ramp`), and those of 14 s span an opening. The last had 118 servers.
The summaries are in [results/fleet.jsonl](../../docs/results/fleet.jsonl).

| Run | Thousands a second | Seconds | p50 | p99 | Errors | Within the limit |
|---|---|---|---|---|---|---|
| ten-minutes-692de39 | 1,500 | 600 | 15 / 15 / 21 | 27 / 27 / 35 | 0 | yes |
| onsale-3M-692de39 | 3,000 | 68 | 18 / 18 / 25 | 38 / 38 / 47 | 0 | no: 5 of 65 seconds |
| onsale-3.5M-692de39 | 3,500 | 14 | 22 / 23 / 30 | 381 / 397 / 463 | 0 | no |
| route-500k-692de39 | 500 | 14 | 3 / 4 / 7 | 14 / 16 / 26 | 0 | yes |
| route-750k-692de39 | 750 | 14 | 5 / 5 / 10 | 28 / 29 / 47 | 0 | no: 1 of 13 seconds |
| repeat-500k-692de39 | 500 | 14 | 4 / 4 / 7 | 19 / 19 / 27 | 0 | yes |
| repeat-750k-692de39 | 750 | 14 | 5 / 6 / 10 | 26 / 28 / 41 | 0 | no: 2 of 13 seconds |
| hotkey-1.5M-692de39 | 1,500 | 10 | 14 / 17 | 23 / 25 | 0 | yes |
| uniform-600k-692de39 | 600 | 10 | 5 / 5 / 9 | 23 / 24 / 32 | 0 | yes |
| uniform-720k-692de39 | 720 | 10 | 6 / 6 / 11 | 23 / 24 / 35 | 0 | yes |
| uniform-900k-692de39 | 900 | 10 | 9 / 9 / 14 | 31 / 31 / 41 | 0 | no: 1 of 10 seconds |
| append-100k-692de39 | 100 | 10 | 11 / 11 / 18 | 28 / 28 / 46 | 0 | no: 1 of 10 seconds |
| onsale-2.75M-692de39 | 2,750 | 68 | 18 / 18 / 25 | 40 / 40 / 50 | 0 | no: 5 of 65 seconds |
| five-faults-692de39 | 1,500 | 150 | 15 / 15 / 22 | 34 / 34 / 42 | 0 | no: 9 of 146 seconds |
| round-trip-10ms-692de39 | 1,500 | 14 | 34 / 34 / 50 | 62 / 65 / 85 | 0 | no |

`route` and `repeat` are `onsale` under those policies, which then used no relays. Both pass at 500,000 and just fail at 750,000, so `adaptive` carries **at least twice** as much here. With a round trip of 10 ms the peak is served, but
a relayed write crosses the network six times, and its median is at the limit.

These ran on the way, on other machines, from builds with logging and switches: `trial1` of ce81b8b's code and `trial2` of 9e3cd38's. The `small` runs had 16 machines. [The journal](../stalls.md) says what each tried.

| Run | Thousands a second | Seconds | p50 | p99 | Errors | Within the limit |
|---|---|---|---|---|---|---|
| trial1-1.5M | 1,500 | 125 | 16 / 16 / 23 | 27 / 27 / 36 | 0 | no: 7 of 121 seconds |
| trial1-2M | 2,000 | 44 | 17 / 17 / 25 | 29 / 30 / 39 | 0 | no: 4 of 42 seconds |
| trial1-2M-unshared | 2,000 | 14 | 17 / 17 / 24 | 29 / 30 / 39 | 0 | no: 2 of 13 seconds |
| trial1-2.5M | 2,500 | 14 | 18 / 19 / 26 | 32 / 33 / 42 | 0 | yes |
| trial1-hotkey | 1,500 | 10 | 17 / 21 | 463 / 475 | 0 | no |
| trial1-uniform | 600 | 10 | 6 / 6 / 12 | 26 / 27 / 34 | 0 | no: 1 of 10 seconds |
| trial1-3M | 3,000 | 48 | 20 / 20 / 28 | 55 / 59 / 68 | 0 | no |
| trial1-3M-unshared | 3,000 | 14 | 22 / 22 / 30 | 909 / 918 / 1,065 | 6 | no |
| trial1-3.5M | 3,500 | 14 | 26 / 27 / 37 | 4,000 / 4,000 / 4,000 | 1,185,532 | no |
| trial1-small-hotkey | 1,000 | 10 | 16 / 19 | 37 / 41 | 0 | no: 1 of 10 seconds |
| trial1-small-onsale | 600 | 36 | 20 / 20 / 30 | 77 / 77 / 90 | 6,615 | no |
| trial2-1.5M | 1,500 | 40 | 16 / 17 / 23 | 31 / 31 / 39 | 0 | yes |
| trial2-3M | 3,000 | 68 | 19 / 19 / 26 | 35 / 35 / 44 | 0 | yes |
| trial2-hotkey | 1,500 | 8 | 15 / 19 | 23 / 27 | 0 | yes |
| trial2-append-100k | 100 | 8 | 16 / 16 / 25 | 30 / 30 / 49 | 0 | no: 2 of 8 seconds |
| trial2-append-200k | 200 | 8 | 17 / 17 / 27 | 48 / 47 / 71 | 0 | no: 1 of 8 seconds |

### Faults

One run at the peak, with **no error and no wrong answer**. The machines were five of the busiest when it began, and the later ones had less to do by the time of their faults.

![Operations served and in flight, and the slowest, through five faults](../../docs/results/fleet-faults.svg)

| At | Fault | Aim | Measured |
|---|---|---|---|
| 18 s | The busiest machine is cut off, and then loses its power | Its keys answer in 1 s | They did after about 0.95 s. **But a few calls took 1.2 s,** for nine seconds; [mended since](../bugs/bugs-found.md#a-stale-route-to-a-dead-home) |
| | | p99 is back in 5 s | 1.1 s |
| | | Three copies in 5 minutes | Within 49 s, under load, of which 30 were the wait before a repair |
| | | In flight | 25,000 at the loss, and 95,000 at most |
| 75 s | A pause of 5 s | 1 s | The slowest call took 0.47 s |
| 95 s | A one-way cut of 6 s | 1 s | 0.61 s |
| 109 s | 30 ms added to all that a machine sends, for 20 s | p99 is not held over the limit | 2 to 3% of calls were late for three seconds. Its groups were handed over within two |
| 133 s | A disk at 50 operations a second, for 14 s | The same | At most 0.5% were late in any second |

### A quarter of the fleet

30 servers, 100 clients and 500 million keys on 25 slower machines, with `--relay-callers 64`, at 1cca4e4. 800,000 just failed on them, and 750,000 is taken as their capacity.

| Run | Thousands a second | Seconds | p50 | p99 | Errors | Within the limit |
|---|---|---|---|---|---|---|
| quarter-800k | 800 | 14 | 18 / 18 / 26 | 42 / 42 / 51 | 0 | no: 1 of 13 seconds |
| quarter-1.2M | 1,200 | 14 | 22 / 23 / 34 | 90 / 91 / 109 | 86,294 | no |
| quarter-1.6M | 1,600 | 14 | 31 / 31 / 47 | 4,000 / 4,000 / 4,000 | 2,054,226 | no |
| quarter-five-faults | 550 | 140 | 15 / 15 / 22 | 39 / 39 / 49 | 0 | no: 13 of 136 seconds |
| quarter-surge-to-2.25M | 550 | 50 | 48 / 50 / 73 | 4,000 / 4,000 / 4,000 | 25,775,019 | no |
| quarter-starved-machine | 400 | 50 | 11 / 11 / 16 | 23 / 23 / 28 | 0 | yes |

In the five faults, the slowest call took 0.63 s in a pause of the busiest machine, 0.65 s in a one-way cut, and 1.0 s with a slow disk. With 32 busy loops on a machine, the writes' p99 was up to 71 ms, and an opening
took 1.5 s; at the lower rate of the last run, 40 s of that made no late second. A slow network held the writes' p99 at 82 to 97 ms, which is [what 692de39 mended](../slow-servers.md#a-slow-network).

### Beyond capacity

On that quarter, `--rate 550000 --surge 2250000 5 30`: three times capacity for 30 s.

| Aim | Measured |
|---|---|
| 80% of capacity is still served | 1.16 to 1.57M in every second, which is over 140% |
| The rest is refused quickly | Calls of the first four seconds waited up to 3.3 s. After that the slowest refusal of each second took 0.2 to 0.9 s |
| Memory stays bounded | 544 MiB for a server afterwards; about 0.1M calls in flight, after 2.3M at first |
| No healthy home is deposed | Every group had the same leader afterwards |
| All is normal 5 s later | The last refusal came after 2.7 s. The writes' p99 was then 52 ms, against 30 before the surge, and 41 to 54 from there on |

![Operations served and in flight, and the slowest, through the surge](../../docs/results/fleet-surge.svg)

### Half the fleet

60 servers, 200 clients and a billion keys on 50 slow machines, at 5560605. At 1.2M their writes' p99 was already 41 to 48 ms.

| Run | Thousands a second | Seconds | p50 | p99 | Errors | Within the limit |
|---|---|---|---|---|---|---|
| half-surge-to-6M | 1,200 | 45 | 79 / 81 / 117 | 4,000 / 4,000 / 4,000 | 77,360,809 | no |
| half-machine-lost | 1,500 | 36 | 19 / 20 / 28 | 77 / 78 / 87 | 0 | no |

Of the 6M, 2.5 to 3.8M were served in every second. Nobody was deposed, the last refusal came 1.7 s after the surge, and after four seconds every one was within the limit. The second run was over the limit before its fault, with
one call of 1.0 s. Its busiest machine was lost half a second into an opening, and **the slowest call in the remaining five seconds took 0.72 s**.

### Growth

`uniform`, with 17 million keys for each server and ten clients for every three; the last number in a name is the rate for each server. These are steps, not searches. The
three clusters ran side by side, on the fleet's machines. A first step, at 5,000, failed to start on all of them.

| Run | Thousands a second | Seconds | p50 | p99 | Errors | Within the limit |
|---|---|---|---|---|---|---|
| growth-692de39-15-6000 | 90 | 10 | 4 / 4 / 8 | 12 / 12 / 19 | 0 | yes |
| growth-692de39-15-7500 | 112 | 10 | 4 / 5 / 8 | 12 / 12 / 17 | 0 | yes |
| growth-692de39-15-9000 | 135 | 10 | 6 / 6 / 12 | 23 / 23 / 31 | 0 | no: 1 of 10 seconds |
| growth-692de39-30-6000 | 180 | 10 | 6 / 6 / 11 | 31 / 32 / 45 | 0 | yes |
| growth-692de39-30-7500 | 225 | 10 | 7 / 7 / 12 | 34 / 35 / 48 | 0 | no: 1 of 10 seconds |
| growth-692de39-30-9000 | 270 | 10 | 9 / 9 / 14 | 46 / 46 / 62 | 0 | no: 3 of 10 seconds |
| growth-692de39-60-6000 | 360 | 10 | 7 / 7 / 13 | 54 / 55 / 69 | 0 | no |
| growth-692de39-60-7500 | 450 | 10 | 8 / 8 / 14 | 60 / 61 / 78 | 0 | no |
| growth-692de39-60-9000 | 540 | 10 | 11 / 11 / 18 | 49 / 50 / 69 | 0 | no: 3 of 10 seconds |

The highest rate for each server that met every rule was 7,500 with 15 servers, 6,000 with 30, and 6,000 with 120 (`uniform-720k`, above). That would be 80% of linear. But these are coarse steps and single runs, and 15 servers failed 9,000 by one second with a p99 of only 31 ms, so **the aim is not shown**. The cluster of 60 passed at none, though its p99 hardly
grew with the rate, which suggests one slow machine. Uniform traffic cannot be kept off such a machine, and [relays did not help](growth.md).

[A thousand servers](../thousand-servers.md) were run in the simulator.
