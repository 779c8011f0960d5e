# A home runs calls in batches

**Decision.** A home runs a packet's flat calls as views: it asks [its gates](gates.md) once, finds sixteen places at a time, writes answers straight into the buffer that is sent, and logs a write with its return address.
A call stays flat while it waits for a majority or for a node. For anything else it is inflated into a continuation, and goes on as before. The `Reader`'s and the `Writer`'s rules take views, so both spellings share them.
At 300,000 calls a second of `onsale`, the home's process spends 1.5 to 1.6 µs on a call, where 9b24df91 spent 2.5 to 2.9. One home with a core has served 600,000.
**The aim of twice the prototype was missed:** that spent 0.55 to 0.64 in the same runs.

## The problem

Every call was decoded into a message, asked about each gate, timed, and answered through another message. A write was also moved into a queue for a majority, and into the list of logged writes. No one part was large.

## The design, and its rivals

| Question | Chosen | Not chosen |
|---|---|---|
| A call that meets something rare | Is inflated at the home, and gets an ordinary reply | To decline it. That costs a round trip for every call that meets a move, and the reply could not correct the route |
| A hold, which waits for a majority; a cold leaf | Its bytes and its return address are copied into a queue, which is run again as a batch | To inflate it. Every real sale is a hold, and a tenth of the main job is cold |
| When such a queue is run | When its ticket is confirmed, or a load has completed | In every turn |
| Timeouts and refusals | Only continuations have them. A cold call is inflated after an eighth of its time, and one that waits for a majority when that falls silent | A second set of rules |
| A long scan | Is taken back after eight leaves, and begins again as a continuation | A flat answer with a cursor. It would need the window and the way onwards a second time |
| Offers of mirrors | The read that is to carry one is inflated, at most once in 128 reads or in a millisecond | One read in 32, whether or not it gets an offer |
| The load meter and the recorder | Count each section, and sample its keys at their own strides | To see only the inflated calls, which are no fair sample |

The look-ahead over continuations is gone, so the reads of clients that send no sections descend one at a time. The prototype put that at 0.26 µs a call.

## What each step gained

Three servers with a core each, 20 clients, one relay, one home, TLS, 5 million keys, and about 135 calls in a client's packet. Figures are µs of CPU for a call in the home's process, which includes applying and the log.
Compilers shared the machine, and one program's figure varied by a quarter between runs. The first two columns each alternated all the programs.

| Step | First run | Second run | With holds and request IDs |
|---|---|---|---|
| 9b24df91 | 2.89 | 2.47 | Served 167,000 of the 300,000 |
| Batches at the home, and a flat client | 1.97 | 1.84 | 2.77, and served all |
| The rest below but for the last, with fewer copies of packets and quicker reads of cold nodes | 1.52 | 1.56 | |
| The prototype | 0.55 | 0.64 | |

The smaller steps were below the noise of such runs. These are from `tree_bench`, or are shares of the home's profile.

| Step | Before | After |
|---|---|---|
| Prefixes compared in place, and searches built in place: a lookup among sixteen, hot and cold | 175 and 316 ns | 162 and 288 |
| The same with keys of text | 249 and 440 | 212 and 393 |
| A key and its value copied as one run: a scan of 20 rows | 177 ns | 171 |
| The pager's slot is asked for a step early | 3.0% in `peek` | 2.8% in `get`, `peek` and `expect` |
| Sixteen branches found at once | Not measured by itself | |
| Sixteen descents for all the homes of a packet, with 50 direct clients and ten calls in a packet | 11.3% in `locate` | 8.8% |

## What failed

- **Searching a leaf from a guessed place.** The guess was between the leaf's fences, and strides grew fourfold from it. With each seat held by the toss of a coin, cold lookups took 315 and 324 ns, against 287 and 284 by halves.
  Guessing in the leaves' parents too took 347. A probe costs twice a halving, and sixteen searches already hide the misses that it saves. The prototype's keys were dense. The code is in the history of `tree/locate.cc`.
- **Scans as leaf bytes were not built.** Packing 20 rows takes about 85 ns once they are in the cache. The rest of that line of the profile is the misses, which a copy has too. So it could save about 0.03 µs a call, for a second format of rows in every reader.
- **An inflated call had no demand,** since its section's had been counted. So the homes that a scan went on to seemed idle, and a drained queue's branches were never joined. A story caught it.

## What stands in the way

The home's profile at 600,000 a second, when a call cost 1.45 µs:

| Share, roughly | Where |
|---|---|
| 23% | Finding the branch, the leaf and the row. The prototype has a flat list of leaves and dense keys |
| 20% | The kernel, the disks' threads and the cipher |
| 17% | Applying, with retry records and checksums |
| 13% | All of `home/`, in which no function is over 1.5% |
| 12% | Copying and comparing bytes |
| 6% | Packing scans' rows |
| 9% | Raft, packets, the allocator and the rest |

A flat index of each group's leaves would skip two of the three nodes of a descent. I estimate its gain at a tenth, and it must follow every split, merge and move.
With ten calls in a packet and 200,000 a second, the home never rests, and nor does that of 9b24df91. A quarter of its time is then in the kernel, and only fuller packets can help.

## How it is tested

The simulator shrinks the number of calls that a home runs flat in a row, down to none, so calls are inflated at every stage. Twelve planted bugs of reads, witnesses, holds and marks were tried, and all are still caught.
`flat_home_test.cc` shows that holds, conditions, callers' IDs, reverse scans and cold leaves inflate nothing.
