# A busy link between servers looked clogged

**Status: fixed.** A home refused reads as soon as it owed one relay 256 KB, which is about 800 replies of `onsale`.
That bound is there so that [a flood](one-link-takes-all-admission.md) cannot queue up on a link that heartbeats need.
But it counted replies that only awaited the end of the turn, on a link with no queue at all.
Now the next packet may also hold what the link has carried in the last 50 ms.
That was not enough for [a burst](#bursts), so 2 MiB may wait for a link on which no queue has lately stood.

## How it showed

Two relays and three leaders were offered 700,000 a second. No server was over 80% busy. Each leader refused 34,000 reads a second, and a lookup's p99 was 610 ms where a write's was 100.
Under `route`, calls timed out. We first blamed mirrors, since only reads suffered. The counters showed none in use.

Afterwards, four relays and eight leaders at 1.6M had 69 refusals a second at each leader. That is another shape, with half as much on each link. The first shape was not run again.

A fleet's links carry a tenth as much, so there the bound is met only after a stall, or at an opening.

## Why time, and not more bytes

A larger fixed bound would let a flood put seconds on a narrow link. What a link has lately carried is small if the link is narrow, so the added queue is about 50 ms on any.

## Bursts

With flat calls, up to 1% of reads were still refused at rates that were borne, and each refusal narrowed a window.
We counted the three signs apart, on six servers with two or three relays, at 600,000 to 780,000 calls a second. Runs were of 7 s.

| Sign | Times that it refused calls, in about 40 runs |
|---|---|
| The next packet is 256 KiB larger than what the link carried in the last 50 ms | 613,000 |
| 256 KiB that the socket has not taken | 2,000, in one run |
| A late echo | 900, in the same run |

So the cause was one turn's answers, after a stall or an opening, when the last 50 ms say nothing of what the link can carry. Larger batches made it far worse.
We had suspected the echoes. Those are wrong too, by argument: a server that has stalled for 100 ms reads late echoes in the very packets that hold its backlog, and would refuse all of that.

[`LinkQueue`](../../src/net/link_queue.h) now believes only round trips that stay long for 100 ms. Only a link that has shown those in the last 30 s keeps the bound of 256 KiB.
The price is that a flood's first burst on a narrow link may be 2 MiB, which is 170 ms at 100 Mbit/s. The tests of floods pass as before.
