# What release 0.5.0 costs on `onsale`

**Finding.** On a quiet machine the servers spend about 1% more CPU than those of 0.4.0 (63f39dd), and the clients 7 to 13% more. The median is half a millisecond later.
Neither release keeps the limit of 10 ms at 850,000 a second. No change was made for speed, and the clients' loss has not been traced.

## The runs

`scripts/measure --row busy --quick`: 12 servers, 20 clients, 20 million keys and 850,000 operations a second for 10 s, on a virtual AMD EPYC of 32 cores that did nothing else.
The builds ran in turn, each with its own benchmark. The new one is ce566f7. *Waited* is how long the machine's cores waited for their host's, in all, during a run of about 30 s.

| Round | Release | Waited, s | Lookup p50, ms | Lookup p99 | Servers' CPU, µs | Clients' | Errors |
|---|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 55 | 14.4 | 46 | 8.7 | 11.4 | 0 |
| | 0.5.0 | 470 | 4,438 | Timed out | 10.2 | 23.5 | 1,133,294 |
| 2 | 0.4.0 | 266 | 251 | Timed out | 7.0 | 12.6 | 547,412 |
| | 0.5.0 | 147 | 20.9 | 69 | 7.8 | 11.5 | 0 |
| 3 | 0.4.0 | 43 | 15.1 | 39 | 9.0 | 11.5 | 0 |
| | 0.5.0 | 69 | 16.0 | 35 | 9.1 | 12.2 | 0 |
| 4 | 0.4.0 | 9 | 10.6 | 23.5 | 9.0 | 9.8 | 0 |
| | 0.5.0 | 7 | 11.1 | 24.2 | 9.1 | 11.1 | 0 |

No answer was wrong. The host decided the first two rounds, so the finding rests on the last two. Over all four, the servers' median is 2.9% higher.
Candidates for the clients' loss are a larger `Result`, the nonce of each write, and the benchmark's own larger request.

## Purchases

`payments` at c073e34, on such a machine, with 12 servers, 20 clients, no added delay and a limit of 10 ms, confirmed for only 10 s: **5,565, 6,135 and 5,300 a second,** with no error and balanced books.
The median was about 4 ms, and the servers used 7 cores at that rate.

The aims are for a round trip of 2 ms and a limit of 50 ms. No capacity has been found there, since the searches outlasted the time that they were given. These are single runs of 10 s at a fixed rate, at 5dcd136. **All three were overloaded.**

| Workload | Offered | Served | Writes' p50, ms | Servers' CPU, µs | Errors | Aim |
|---|---|---|---|---|---|---|
| `payments` | 50,000 | 34,644 | 1,358 | 318 | 148,910 | 100,000 |
| `payments --counter` | 30,000 | 18,484 | 2,314 | 275 | 125,498 | 60,000 |
| `checkout` | 200,000 | 203,187 | 41 | 46 | 28,149 | Half of `onsale`'s |

No answer was wrong. Two more rounds were stopped after 50 s of `payments`, and gave no figures. A payment costs the servers over thirty times what an operation of `onsale` does, and has not been profiled on a quiet machine.
[The entry on batches](../atomic-writes.md) names the next design to try.
