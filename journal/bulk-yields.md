# A load or a dump yields to others' short calls

**Decision.** While other owners make over 500 calls a second at a server, the chunks of a load and the pages of a dump wait there in one lane.
They leave it at 8 MB or 250 pages a second. The lane refuses nothing, holds 2 MB at most, and keeps nothing for over a quarter of its timeout.
A load that has the server to itself is not slowed.

## Figures

Three servers with TLS. One certificate made short calls through a gateway, from 16 connections that each waited for their answers. Another loaded or dumped 1.5 million rows of 70 bytes again and again.
Each figure is one run on a shared machine.

| Beside | SET/s before | After | GET/s before | After | The bulk job before | After |
|---|---|---|---|---|---|---|
| Nothing | 7,982 | 8,247 | 13,356 | 13,423 | | |
| A load | 5,016 | 7,634 | 9,361 | 13,210 | 1.8 s | 4.7 s, of which the last part was alone |
| A dump | 6,437 | 8,410 | 12,792 | 13,063 | 1.1 s | 2.0 s |

## Why here

Admission acts only when a turn is full, and these turns were not: a short call just waited behind each chunk. Pacing in the client was not built, since it needs a new signal and leaves older clients out.

## What is left

The pace is fixed, and not a measured share of time. A server that only follows the loaded group cannot slow the load down. The first rows of a backup do not take the lane, nor does what exceeds its 250 ms.
