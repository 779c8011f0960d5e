# Traffic that nobody tuned for, and a search that noise cannot end

The benchmark has two more workloads: `drop`, whose openings raise the rate as they move the keys, and `random`, whose shapes are drawn from a number.
The draw is frozen, and a shape is judged at half of what the same system carries when that shape is held still.
The search for a capacity believes a failure only if it is repeated, and its short trials ask only that most seconds be in time.
The write that waited out a lease on `browse` was the benchmark's own doing: its clients stopped answering when their own calls had ended.
All that needs no clock is in [`tools/traffic`](../tools/traffic), so that the simulator runs the same workloads and checks.

## The problem

Commit 72a7bf6 carried `onsale` at 1.5M a second on a fleet, and missed the limit on four of five other kinds of traffic at a third of that or less. Its
control of load had been fitted to the one benchmark. And the tool that should compare designs could not: it gave `adaptive` 0.69 of `route` on
`onsale`, where the two make the same moves.

## What a shape is made of

[The reference](../docs/benchmarking.md#random-shapes) lists what is drawn. These were the choices, all made by argument.

- **Where a queue lives.** A queue must leave a trail with no key in it, or it would not show the cost of scanning over empty branches. But one loaded key in eight is
  never written, so that scans can be checked. So new keys are *items*, which sort between two neighbouring seats. Any number fit there, anywhere in the index.
  The price is that such a key is 9 to 11 bytes longer than the shortest loaded one. A drain of loaded keys does leave that eighth behind.
- **Checking a queue.** With no key that stays, a scan that returned nothing would pass. Each client therefore remembers the items that it inserted and deleted
  itself, and checks every answer against those.
- **The audit key of a queue** lies beyond its tail, in the same leaf. Audit keys that move with the time, as in `append`, would be left behind in the trail.
- **Values of 0 to 15 bytes** cannot name a writer. They are all checksum, and audit keys get 16 bytes whatever the shape, so a stale read still shows.
- **Writes that lose** aim at a neighbouring key whose state is certain, so their share is as drawn and each outcome is checked. One pattern contends for real instead.
- **Holding a queue still.** Churning the shape's whole hot set would change the skew: a queue with one tail would be held to the capacity of uniform traffic. Churning
  one leaf would excuse anything. The writes go to 1,000 keys beside each lane. A system can spread those over a few homes, as it cannot a tail, so queues are hard shapes.
- **The start of a burst is not exempt,** although it is a step of a kind. A burst may last only 100 ms, and would then not be judged at all.
- **Arrivals are drawn by thinning.** Drawing each gap at the rate of the moment would begin a step late by one old gap, which is 100 ms for a client of a scaled-down run.

## The search

A short trial of 4 s was held to the whole rule, under which not one of four seconds may be late. On `browse` such a trial has about 80 writes, so their p99 is their maximum.
A miss was tried again only if it was under four times the limit, and otherwise it bounded the search for good. Confirming only ever stepped down.

Noise makes a trial slower and never faster, so a success says more than a failure. The search now goes back to the failure just above its best rate, once the two are 5%
apart, and tries it again. If that passes, it carries on upwards. Repeating every failure at once would waste trials on rates far above the capacity.

Both searches were run 1,000 times, from different first rates, on the fake system of `capacity_test.cc`. It has one slow write in 2% of seconds, and a stall in 0.2%.

| Search | Within 5% of the truth | Median, as a share of it | Worst tenth | Worst hundredth | Worst | Seconds of trials |
|---|---|---|---|---|---|---|
| Old | 622 | 0.96 | 0.66 | 0.13 | 0.03 | 104 |
| New | 967 | 0.98 | 0.96 | 0.92 | 0.65 | 124 |

It showed on real processes in the first search of a shape. 38,443 a second failed just after an overload, passed when it was repeated, and the search ended at 49,064.
The rule for a confirming trial is unchanged. But a rate at the very edge now has two chances to meet it, so figures may come out a step higher than the old search's.

## The write that waited for a lease

A benchmark client has no thread of its own. It stopped turning as soon as its own last call was answered, while it still held leases, and while other clients' last writes were on
their way. The home sent it a recall, heard nothing, and waited the 200 ms as it should.

The sign was where the slow writes lay. With 12 servers, 100 clients and a round trip of 2 ms, 3 of 16 runs of one second had a write of 184 to 209 ms, each in the last
100 ms. A client now keeps turning for one p99 limit after the end, and none of 32 runs had a slow call there. (Two runs of the first set and three of the second
had slow calls earlier, mostly from the very start, on a machine that was busy with other work.)

The lesson outlasts leases: a client that runs its own loop may stop at any time, so nothing at a home should wait for one.

## The benchmark's own cost

It is timed on one piece of work in 251, by the thread's CPU clock. The wall clock is cheaper to read, but would count the time in which another client has the core.
On `onsale` that gave 1.5 µs of a client's 9.7, and `perf` gave 15% for the same run. Half goes on checking and counting answers. The search for a Zipf rank was over a tenth, and now uses a table.
On two shapes with long scans the benchmark's share is 28 to 30%, at 140 to 230 ns a row; `perf` put it a few points lower. Checking short values and digits with fewer branches
saved about a tenth of that, which is within this machine's noise.

The servers' costs could be negative, because a restart was noticed only if the server's CPU time had fallen. Now any counter that fell shows it, and the report says how many servers it left out.

## How 72a7bf6 does

**These are rough.** The machine was shared, with a load average of 90 to 120 on its 32 cores, mostly of builds and simulations at a lower priority. There were 12 servers of 72a7bf6, 20 clients built on
the library of efa073e, 2 million keys, a round trip of 2 ms, a limit of 50 ms and a time-out of 2 s. Each is one run, and [all are kept](../docs/results/one-machine-drop-and-shapes-72a7bf6.jsonl).
No answer was wrong.

`drop` ran for 9 s, with an opening after the first. It was within the limit at none of three rates.

| Rate | p99 of lookups / writes, ms | Slowest in the first 250 ms | Late seconds of the peak's 8 | Errors |
|---|---|---|---|---|
| 300,000 | 62 / 70 | 132 ms | The first 3 | 0 |
| 600,000 | timed out | 702 ms | 8 | 167,240 |
| 1,000,000 | timed out | 2,568 ms | 8 | 4,021,854 |

For each shape, five trials of 2 s between 20,000 and 1.6M a second took the place of the search, and the shape then ran for 25 s. Noise lowers a fair rate that is found so, which makes
passing easier, and it also makes late seconds. So neither a pass nor a narrow failure here proves much.

| Shape | Chiefly | Fair rate | p99 of lookups / scans / writes, ms | Late seconds | |
|---|---|---|---|---|---|
| 1 | One contended key, scans of up to 595 rows, bursts | 17,500 | 16 / 19 / 28 | 0 | Passes |
| 2 | A few keys of 245 bytes that slide down | 102,500 | 35 / 35 / 37 | 0 | Passes |
| 3 | A wide hot set, no scans, a rate that swings | 89,500 | 28 / none / 49 | 3 | **Fails** |
| 4 | A drain downwards, with jumps and steps | 45,500 | 15 / 15 / 20 | 0 | Passes |
| 5 | A queue at the right edge, with steps | 17,500 | 10 / 11 / 19 | 1 | Passes |
| 6 | A random fill that slides, scans of up to 1,000 rows | None at 23,000 or more; run at 10,000 | 12 / 14 / 24 | 1 | Not judged |
| 7 | A fill in 9 lanes, with jumps | 89,500 | 31 / 32 / 41 | 6 | **Fails** |
| 8 | Queues downwards in 9 lanes, long scans, bursts | 11,500 | 12 / 14 / 20 | 0 | Passes |

By their rates, the queue of shape 5 never grew to its backlog, and so was only a fill, and that of shape 8 left a trail of about 10,000 keys. A queue needs its full 65 s and a
quiet machine to show what it is there for.

## A short look at 0.7.0

One run each of 3093864, with six servers and nine clients, on a machine that was also building. No capacity was searched for, so none of these is a pass or a failure by the rule. No answer was wrong.

Shapes 41000 to 41007 ran as first drawn, with 300,000 keys, for 12 s at a peak of 50,000 a second. Those that step or burst every 20 s never reached their peak.

| Shapes | |
|---|---|
| 41000, 41003, 41005, 41006, 41007 | Within 10 ms |
| 41001, 41002 | No error. Writes had a p99 of 11.4 and 11.7 ms |
| 41004: scans of 1,000 rows from two keys | **22,627 errors.** Held still at that rate it had none, but was late, with a home 90% busy copying and sending rows. So the rate was over twice its fair one |

| `onsale`, 2 million keys, 5 s | Writes' p99 at 300,000 | At 600,000 | Servers' CPU for a call at 600,000 |
|---|---|---|---|
| `small` | 15 ms | 12 | 8.0 µs |
| `wide` | 7.4 | 16 | 8.9 |
| `--holds --request-ids` | 18 | 217 | 9.1, with queues |
