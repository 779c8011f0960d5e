# Page files and the bad seconds on the fleet

## The question

[The last fleet](fleet-with-flat-calls.md) failed calls in openings, after the loss of a zone and with cold keys, and was slow at appends. One machine shows none of those at that size.
What does each server do in those seconds, and what do [page files](../page-files.md) change at 2 billion keys? The first run samples every server's metrics twice a second through them.

## The first fleet

It ran 0.10.0 with page files and nothing else new, on 100 machines of 4 cores with 2 billion keys, TLS and three zones, and was held for 12 minutes. The floor and 0.8.0 were not run.
Each row is one run with new clients, in this order. No answer was wrong. Pairs are lookups / writes, in ms. Each warm-up of 5 s has new clients and a new hot set, so it is a cold start and an opening at once.

| Traffic | Offered | Seconds | p50 | p99 | Slowest | Failed | Failed in the warm-up | Moves a second |
|---|---|---|---|---|---|---|---|---|
| `onsale`, just loaded | 3M | 10 | 25 / 31 | 77 / 82 | 616 | 0 | 100,646, at three machines | 1 |
| `onsale` | 6M | 40 | 35 / 39 | 150 / 150 | 3,401 | 0 | 46,821, at two | 6 |
| `drop` | 6M | 16 | 31 / 36 | 143 / 131 | 1,365 | 0 | 0 | 4 |
| `onsale` | 7.5M | 16 | 39 / 44 | 318 / 300 | Timed out | 71,627 | 313,711 | 8 |
| `onsale`, profiled; 8.6M were served | 9M | 12 | 84 / 88 | Timed out | | 6.3M | 8.1M | |
| `uniform` | 1.5M | 12 | 27 / 32 | 85 / 88 | 551 | 0 | 4,320, at one | 1 |
| `uniform`, profiled | 2.5M | 12 | 36 / 43 | 171 / 164 | Timed out | 13 | 2,879 | 2 |
| `--holds --request-ids` | 5M | 16 | 34 / 43 | 504 / 348 | Timed out | 160,320 | 403,771 | 23 |
| `append` | 600,000 | 12 | 275 / 1,318 | 2,213 / timed out | | 70,750 | 0 | 28 |
| `onsale` | 6M | 10 | 35 / 39 | 237 / 192 | Timed out | 26,932 | 199,634 | 14 |
| The same, and a zone is killed | 6M | 22 | 51 / 58 | 3,252 / 2,528 | Timed out | 1.1M | 380,152 | 11 |

- **Calls fail at one or two homes, which are full while the median leader is 55 to 65% busy.** Relief fills the receiver, so the queue moves on every second, often to the other server of the same machine. Leaders differ much: one was 76% busy with 345,000 calls a second, and another 85% with 174,000.
- **After the kill, the cluster served 6M again within a second.** The failures came from such wandering queues, for four seconds, and again when one leader stalled 12 s later. Dead relays were replaced after 1.5 s.
- **Half of the servers are nearly idle at saturation.** At 9M the 40 leaders and 20 relays were 83% busy, and the 60 followers 26%.
- **The tail of `append` is one full home,** which moved every second. It took up to 350,000 writes a second, and its commits 55 to 230 ms.
- The client machines that failed calls in warm-ups at 6M and below were losing about 2.5 of their 4 cores to their hosts.
