# A busy link between servers looked clogged

**Status: fixed.** A home refused reads as soon as it owed one relay 256 KB, which is about 800 replies of `onsale`.
That bound is there so that [a flood](one-link-takes-all-admission.md) cannot queue up on a link that heartbeats need.
But it counted replies that only awaited the end of the turn, on a link with no queue at all.
Now the next packet may also hold what the link has carried in the last 50 ms.
Bytes that the socket has not taken, and a grown round trip, count as before.

## How it showed

Two relays and three leaders were offered 700,000 a second. No server was over 80% busy. Each leader refused 34,000 reads a second, and a lookup's p99 was 610 ms where a write's was 100.
Under `route`, calls timed out. We first blamed mirrors, since only reads suffered. The counters showed none in use.

Afterwards, four relays and eight leaders at 1.6M had 69 refusals a second at each leader. That is another shape, with half as much on each link. The first shape was not run again.

A fleet's links carry a tenth as much, so there the bound is met only after a stall, or at an opening.

## Why time, and not more bytes

A larger fixed bound would let a flood put seconds on a narrow link. What a link has lately carried is small if the link is narrow, so the added queue is about 50 ms on any.
