# Calls stay flat through a move

**Decision.** A flat call that meets a move, or a home that cannot serve yet, [waits as the bytes that it came as](../src/home/batch_runner.h), in one queue for each move.
If its key has left, or its group has another leader, it is [forwarded](../src/home/forwarder.h) flat, and the right home answers by way of the caller's relay. That needs feature level 10.
One such call for each sender, owner and 50 ms is still inflated, and its reply corrects the route. A refusal for overload is flat too.
A surge's hottest slices are offered first, 1 MiB in a turn, and every slice of a hot range is announced to the relays.
With holds and request IDs, the slowest call of four openings took 302 to 355 ms, where it took 1,276 to 1,551. Without them it took 657 to 1,340, against 857 to 1,887.

## The problem

A call that met a seal became a continuation, waited, backed up to the top branch, was encoded again and shipped, and its reply came back through the old home. All of that fell on the server that the move was to relieve.
[On a fleet](measurements/fleet-with-flat-calls.md) half of the homes' time for arriving calls went that way in the bad seconds. In one opening the source was full for a whole second while it passed on 36,000 calls and refused 15,000.
Each step of a move waits for one of the source's turns, so the long turns also made the seals long.

Writes that were logged behind a seal had no effect, and were inflated after three replicas had applied them. They now wait from the moment that the seal is logged. Reads are served until it has been applied, as before.

## Measured

Fourteen servers on a core each, four relays, a gap of 8 ms, a round trip of 2 ms, 64 clients and 8 million keys, on an otherwise idle machine. The builds, c8e37079 and 0419cd3f, took turns.
The second also had the larger slices that are [described below](#what-stands-in-the-way). No answer was wrong. Each cell lists its three runs, in ms.

| | p99 before | After | The slowest call before | After |
|---|---|---|---|---|
| `drop` at 1.7M a second, with four openings | 1,318, 611, 275 | 468, 251, 291 | 1,887, 1,554, 857 | 1,340, 657, 809 |
| The same at 1.1M, with holds and IDs | 797, 648, 708 | **75, 102, 113** | 1,551, 1,276, 1,417 | **302, 354, 355** |
| `onsale` with holds and IDs, stepping from 400,000 to 1.2M | Timed out, 78, 66 | 69, 68, 53 | 875,000 calls failed, 132, 99 | 196, 171, 97 |

No other call failed. Six servers on a crowded machine, without the larger slices, had slowest calls of 268, 1,041 and 310 ms in `drop` at 750,000, against 451, 527 and 1,385.
The order of the offers was not measured apart. In a story, 120 calls meet one seal, and one of them is inflated where all were.

## The options

These were judged by argument.

| Where a misdirected call goes | |
|---|---|
| Back to its client, with the route | It is cheapest for the home. But it costs a whole round trip, about 25 ms on the fleet, and a client of an earlier release would take it for a refusal |
| Back to its relay, which sends it on | Two more hops, and the relay must know the new leader |
| On to the new home, and the answer back through the old one | The old home would still handle every answer, and answers are four fifths of the bytes |
| **On to the new home, which answers the relay** | One more hop, and eight bytes in the header. Neither the client nor the relay changes |

A flat call has no path in which to count hops, so it is forwarded only once. A second wrong home inflates it.

A correction for each caller would have been 400 clients times a dozen slices, about 5,000 inflated calls in one opening. A relay corrects its own clients, so one for each sender is enough.

With one queue for all moves, each of a surge's 32 adoptions would have run every waiting call again.

## What stands in the way

**Ranges with many request IDs still move in crumbs.** We thought again about the cures, and kept none.

| Option | Why not |
|---|---|
| Slices with up to 3 MiB of records while few are moving (commit 0419cd3f) | It was expected to save two round trips in three, and **gained nothing that showed.** On six crowded servers the slowest call of `drop` with IDs took 127, 137 and 104 ms, against 133, 115 and 127 without it. After a step in the rate it took 1,247, 1,432 and 935, against 645, 1,353 and 133. The ranges had been hot for only nine seconds, so it may still pay after minutes |
| Old records follow in the background, while their dates are barred at the target | The bars exist, so a failure would only turn a retry's answer into *unknown*. But a write whose ID was made a few seconds earlier would wait for the whole copy, and the keys could not move on meanwhile. An opening's records are all new, so it would gain nothing |
| [Closed generations stay behind](applying-a-batch.md#request-ids-and-slices) | It is still the only whole cure, and needs a model of its part in rescues and retirements first |

**A call's cost at its home has no single cause left.** At 400,000 a second of `onsale` on three servers, the search of the tree was a tenth of the busy time, copies a twentieth, the sessions' records 2.5%, and nothing else over 3%.
With holds and IDs the search was 15%, and the servers took 6.0 µs a call against 4.8. The search waits for memory, though it has huge pages and sixteen descents at a time.
Under `append` it is 14% of the home, and inserting at the right edge about 6%.

**Holds and IDs still bear under 70% of plain traffic.** Three servers with TLS and 4 million keys bore 1,000,000 a second of `onsale`, the most that was tried, at 2.6 µs a call.
With holds and IDs they bore 560,000 at 4.3 µs, and failed calls at 640,000. Those are single steps of 5 s on a crowded machine. The difference is in searching, moving and splitting the leaves of records.

A scan that crosses into another branch, and a call that waits for an election, are still inflated.
