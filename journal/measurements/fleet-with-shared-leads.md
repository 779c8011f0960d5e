# Shared leads on the fleet, and the figures of 0.11.0

**Release 0.11.0 bore 8.25M calls a second for 65 s, and 0.8.0 bore 3.75M on the same fleet, each after a ramp of 5 s.** Cold starts at the whole rate, and one killed zone of two, still failed calls.

## The question

On [the last fleet](fleet-with-page-files.md) full leaders set the limit, beside 55 idle followers, and cold starts failed calls in their warm-ups.
Does a full leader gain by giving half of its groups to an idle member, or do the relays then fill? Do cold starts fail fewer calls, now that a few old calls no longer empty a client's queues?
One machine has neither that many idle followers nor that many links for each relay.

The second fleet asks whether sharing still collapses from a cold start at 9M once it is paced, and what the release bears beside 0.8.0 and the floor.

Both fleets had 100 machines of 4 cores, 2 billion keys, TLS and three zones. Each row is one run with new clients and a new hot set, in this order. Pairs are lookups / writes, in ms.
A warm-up lasts 5 s. It begins at the whole rate with four cold events, unless the row says *ramp*.

## The first fleet

It ran 2c6346d8, which shared any number of sets at once, and was held for 13 minutes. The floor and 0.8.0 were not run.

| Traffic | Sharing | Offered | Seconds | p50 | p99 | Failed | In the warm-up |
|---|---|---|---|---|---|---|---|
| `onsale` | On | 6M | 12 | 43 / 49 | 567 / 380 | 0 | 0 |
| | On | 7.5M | 40 | 49 / 56 | 447 / 328 | 0 | 0 |
| | On | 9M | 20 | 62 / 68 | 740 / 534 | 7,152 | 5,091 |
| `uniform` | On | 2.5M | 16 | 45 / 54 | 980 / 338 | 1,102 | 74,221 |
| `--holds --request-ids` | On | 5M | 16 | 49 / 64 | 567 / 364 | 0 | 0 |
| `drop` | On | 6M | 16 | 30 / 35 | 275 / 168 | 0 | 0 |
| `uniform` | Off | 2.5M | 16 | 46 / 52 | Timed out / 884 | 370,312 | 155,263 |
| `onsale` | Off | 7.5M | 40 | 46 / 52 | 380 / 309 | 38 | 0 |
| | Off | 9M | 20 | 69 / 70 | 2,723 / 1,881 | 1.0M | 3,889 |
| | On | 9M | 20 | 103 / 99 | Timed out | **24.7M** | 17.5M |
| The same, with the loops at niceness -10 | On | 9M | 20 | 97 / 96 | Timed out | **12.9M** | 8.8M |
| | On | 7.5M | 20 | 127 / 116 | Timed out | **17.2M** | 5.2M |
| `append` | On | 300,000 | 12 | 102 / 110 | 575 / 698 | 0 | 0 |

Sharing helped, and then [collapsed](../shared-leads.md#on-a-fleet), which led to its pace. The trial of niceness fell into that collapse, and says nothing.

A run at 4M came before these. The script left the load 77 s, and eleven machines took up to 86. So that run reported 1,646 missing keys as wrong answers, and failed 610 calls.
All 232 of its examples lie in the shares of machines that were still loading. No other run had a wrong answer.

## The second fleet

It ran 95aa7e7c, beside 9b24df91 and the floor, and was held for 29 minutes. Its hosts took 24 to 30 of the 400 cores under the floor. All 40 machines' results were fetched, with the audit for stale reads. No answer was wrong.
The release differs from that commit by [one revert](../cost-of-ids.md), which touches only moves of keys with many request IDs.

| Build and traffic | Offered | Seconds | p50 | p99 | Slowest | Failed | In the warm-up | Moves a second |
|---|---|---|---|---|---|---|---|---|
| **0.11.0,** just loaded | 3M | 8 | 28 / 35 | 55 / 63 | 151 | 0 | 30,556 | 3 |
| `onsale` | 6M | 65 | 35 / 43 | 100 / 102 | Timed out | 17,705 | 152,439 | 12 |
| `onsale` | 7.5M | 65 | 40 / 46 | 168 / 152 | Timed out | 244,950 | 739,659 | 19 |
| `drop` | 6M | 16 | 25 / 31 | 159 / 156 | 805 | 0 | 0 | 8 |
| `uniform` | 2.5M | 30 | 34 / 43 | 105 / 106 | 2,525 | 0 | 0 | 1 |
| `--holds --request-ids` | 5M | 30 | 39 / 52 | 1,171 / 364 | Timed out | 294,210 | 9,647 | 28 |
| `onsale`, after half a minute at rest | 9M | 30 | 57 / 62 | 1,622 / 966 | Timed out | 1.7M | 6.6M | 28 |
| `onsale` | **7M** | 65 | 36 / 43 | 154 / 139 | 2,088 | **0** | 0 | 13 |
| `onsale`, after a minute at rest | 6M | 65 | 36 / 43 | 137 / 122 | Timed out | 95,370 | 2.1M | 10 |
| `onsale`, ramp | **7.5M** | 65 | 41 / 49 | 181 / 156 | 2,173 | **0** | 0 | 13 |
| `onsale`, ramp | **8.25M** | 65 | 43 / 49 | 195 / 166 | 2,600 | **0** | 0 | 14 |
| `--holds --request-ids` | 4.2M | 20 | 34 / 45 | 122 / 141 | 3,046 | 0 | 0 | 20 |
| `onsale`; a leader's machine is paused for 4 s | 6M | 18 | 35 / 42 | 99 / 100 | 811 | 0 | 0 | 7 |
| `onsale`; a zone is killed | 6M | 22 | 43 / 49 | 871 / 611 | Timed out | **407,925** | 0 | 14 |
| **The floor** | 6M; 7.5M; 9M | 10 | 24; 27; 40 | 160; 120; 220 | | | | |
| **0.8.0,** just loaded | 2M | 15 | 27 / 31 | 129 / 122 | Timed out | 38 | 222,229 | 21 |
| `onsale` | **3M** | 65 | 25 / 30 | 89 / 89 | 2,029 | **0** | 0 | 8 |
| `onsale`, ramp | **3.75M** | 65 | 28 / 32 | 90 / 92 | 1,988 | **0** | 0 | 9 |
| `onsale`, ramp | 4.5M | 65 | 44 / 46 | Timed out | | 19M | 0 | 24 |
| `onsale`, ramp | 5.25M | 65 | 46 / 49 | Timed out | | 28M | 0 | 18 |

**With a ramp, 0.11.0 bore 8.25M, and 0.8.0 bore 3.75M but not 4.5M.** That is 2.2 times, and at least 1.8. No higher rate was tried with a ramp, but the writes' median had reached 49 ms.
The ramp was chosen after the first runs had failed, and both builds got it. The floor's p99 was far over 35 ms, so this fleet cannot tell whether 50 ms could be met.

- **A cold start at the whole rate fails calls.** Four of five runs of 30 s or more that began so, at 6M and above, failed calls, and the worst seconds of each were its first four. Failures are not counted by the second. A cluster at rest drops its relays and spreads its leaders, and so begins at its worst.
  The earlier fleets failed fewer in such starts. Whether that is chance or the [clients' new rule](../cold-starts.md) is not known.
- **Paced sharing did not collapse.** The cold start at 9M stopped timing out after 4 s, with 62 leaders and 30 relays, and the next run bore 7M. That is one run.
- **The killed zone failed calls for 4 s,** where the last fleet's failed none. By the servers' counters they were one replica set's. Its leader died, one survivor was losing over a core to its host, and the other was made a relay, so its groups had three elections each.
  The planner should not make a relay of a set's only fit survivor. That is not built.
- **Request IDs at 5M** kept two homes full for 10 s, with no opening. A rule that reserved the rest of a hot range for one move is the suspect, and was reverted. The last fleet failed at 5M without it.

| Phase | Half of the client machines | 90% | The last | Why it was last |
|---|---|---|---|---|
| The load, in seconds: 0.11.0; 0.8.0 | 50; 50 | 52; 54 | 52; 62 | Not sampled |
| p99 at 8.25M | 192 | 230 | 314 | It lost 2.0 cores to its host, the one before it 1.7, and the median machine 0.1 |

| Cores of 4 at 8.25M, on the median machine | Our processes | Outside | Taken by the host | Waiting for the disk | Idle | Its loop is busy at 6M; 8.25M |
|---|---|---|---|---|---|---|
| 25 with a leader | 1.2 | 0.7 | 0.1 | 0.1 | 1.6 | 70%; 74%, with 54 leaders |
| 25 with a relay | 1.1 | 1.3 | 0.1 | 0.1 | 1.4 | 75%; **83%** |
| 10 with only followers | 0.8 | 0.4 | 0.8 | 0.2 | 1.9 | 28%; 26% |
| 40 with clients | 0.9 | 0.4 | 0.1 | 0 | 2.4 | |

| Where a call waited at 8.25M; mean ms | In its client | Between client and relay, both ways | In the relay, both ways | Between relay and home, both ways | For a majority, or the log | For its answer's packet |
|---|---|---|---|---|---|---|
| A read | 3.8 | 9.7 | 9.6 | 9.6 | 11.1 | 0.1 |
| A write | 2.6 | 9.5 | 9.6 | 9.6 | 13.8 | 4.3 |

## What stands in the way

The rate borne is about two thirds of [the limit of 12M](where-the-time-goes.md), which was found on other fleets. On this one the floor's own median was 40 ms at 9M.

- **The median.** A call's time is five waits of about 10 ms, for gaps and round trips. Shorter gaps need more packets, which the relays have no time for.
- **Relays** are now the fullest. They wait for a core a sixth of the time, and a sixth of their work is [a cipher that a newer OpenSSL halves](../cost-of-links.md).
- **The bad seconds:** cold starts, a set that loses two fit members, and ranges with many request IDs, which move in crumbs.
- **One tail** is one home's work, which is full at 300,000 calls a second.
