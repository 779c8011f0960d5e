# A batch's writes are looked up once

**Decision.** A replica finds the branch, the leaf, the place, the session and the record's place of sixteen writes together, and then [believes that](../src/group/foresight.h) for as long as the leaf has the same version.
Each rule of a write is still written once, and no result or stored byte changes. A `take` erases its rows in place, from feature level 9.
Calls that wait for a pin or for room in the log are run again only when that has changed.
A write costs a replica about a quarter less in `group_bench`, with a caller's ID or without. **That is too little to show in a server's total, and the aims were missed:** the servers still cost over twice the prototype.
Hot ranges with many request IDs still move in small slices. The design that would cure that is below, and was not built.

## The problem

Applying was about a quarter of the servers' time, since three replicas do it. With everything in the processor's cache a write took 620 ns, and 1,450 with a caller's ID.
The look-ahead kept only hints. So each write searched for its branch again, compared its key with the leaf's fences and both neighbours, built its record's key three times, and searched its session's records four times.

## The options

| Option | |
|---|---|
| A second, short path for the usual write | It might save a further third. But replicas would take different paths, by what they have in memory, and every rule would be written twice. Not built |
| **One path, whose hints carry the leaf's version** | One comparison of numbers replaces those of keys |
| One `Edit` for a run of writes | Making and committing one is about an eighth of what is left, and under 1% of a server. Not built |

## What each step gained

The machine was crowded throughout, and one program's figure varied by a quarter between runs. So these are pairs that ran one after the other, or shares of one profile.

| Step | Before | After |
|---|---|---|
| All the steps of applying, in `group_bench`: a write under a session's ID | 714 ns | 518 |
| The same under a caller's ID | 1,666 | 1,251 |
| Of which: checking hints, as a share of the first profile | 12% | 4% |
| Sessions and fingerprints | 14% | 10% |
| A home reads its steady clock once for a batch, and its members' clocks at most every 5 ms for reads | 1.3 to 1.6% of the servers, with holds | Not measured |
| A slice is measured without its sessions | 1.6% of a leader, on a fleet that made 40 moves a second | Not measured |
| The servers at the shape of [flat calls](flat-calls.md), in two alternating runs | 3.41 and 3.33 µs | 3.45 and 3.08 |
| The prototype in those runs | | 1.22 and 1.19 |

## One queue

A queue's range begins before its first row, and so usually in a leaf of other keys. A `take` therefore erased a range over two leaves, which cuts the branch twice and joins it again. That was 37% of the servers' time.
Up to 32 rows are now erased one by one, in place.

[The trace](sampled-trace.md) then showed calls waiting 50 ms at a gate. Each `take` was charged 16 KiB for its result, so only 2,000 fitted in the log, and the others were run again in every turn until they were refused.
Any write may return one value without being charged, so a `take` is now charged only for further rows. Writes that find no room form a line, and each write that is applied calls one.

Four servers with a core each, and four clients that insert at the tail and take from the head in turn, without TLS. These are single runs of 6 s, while other cores were compiling. The figures of 9b24df91 are from two series.

| Calls offered a second | 9b24df91 | Now |
|---|---|---|
| 50,000 to 60,000 | A median of 2 ms in one series, and 290 in the other, where the queue had been cut | 3 ms |
| 70,000 to 100,000 | Calls failed in all three runs | 4 ms |
| 140,000 | | 4 ms, and a p99 of 25 |
| 200,000 | | 81 to 128 ms |
| 250,000 and 300,000 | | The home is full, and serves 250,000 |

So it bears two and a half to three times as much, where four was wanted. Part of that is because [a busy queue is no longer cut](whole-queues.md).

A `take` is still a continuation, and costs its home about five times what a flat insert does. No part of that is over a tenth. Only a flat spelling would cut it much.

## Appends

The same servers with TLS, a round trip of 2 ms and eight clients, in single runs of 4 s. 9b24df91 bore 270,000 a second and not 350,000. This bore 350,000 and not 450,000, where twice as much was wanted.
The trace shows no wait at a gate there. The one home's core is full: a third of it applies writes, and a third runs arriving calls. With 50 direct clients the tail was also moved between servers, and 1% of calls were retried.

## Request IDs, and slices

A record costs about 700 ns more than a session's, mostly for a leaf of the open [generation](id-generations.md) that has left the cache, and for its splits. A slice holds 1 MiB of records, and a range that has been hot for minutes has a hundred times that.

| Option | Why it was not built |
|---|---|
| One tree in the order of the IDs' dates | Inserts would be nearly appends. But a move could take only the newest records, after reading all the group's, so retries would depend on two groups even in a quiet cluster |
| Smaller generations, which stay in the cache | Thousands of them, and a move visits each |
| Larger slices | One already takes a third of a packet at the worst, and its keys wait while three replicas insert it |
| Closed generations stay behind | It is the only cure for small slices that we see, but it needs a new request between groups, and changes to rescues and retirement |

In the last, a seal names the latest date of the generations that stay. The new owner keeps that date, the range and the old group, and passes them on with the keys.
A write whose ID is that old, and has no record here, first has its rows read from the old group, and is logged with them. That group answers "too old" if it has purged, lost or barred them, and cannot be retired until they have expired.
Only generations that are over a second old may stay, or the IDs in flight would all need that read.
