# One overload for all of a client's windows

A client judges an overload by its longest wait and the total of its queues, and no longer for each window.
While it lasts, any congested window refuses calls after 100 ms, and then after 20. It ends a second after refusals fall below one call in 20.
At twice what is borne, more calls are in time, and late refusals take under 500 ms where they took up to 1.2 s.
**It may refuse at a rate that was borne before,** since it finds three seconds of growth more surely. Compare it on a fleet before it is released.
The calls of an overload's first three seconds still wait for seconds.

## The problem

Each window waited for three seconds of its own steady growth, and began again when its range moved or its marks paused for 250 ms. So an overload was found after 6 to 9 s, and windows kept dropping out of it.

## Measured

Three servers on [the slowed rig](small-clusters-spread.md#the-rig) at a quarter of their speed, 12 clients, a gap of 3 ms and flat calls. They bear about 230,000 calls a second, with a p99 of over 100 ms, and were offered 500,000 for 13 s. The runs alternated.

| | Before | After |
|---|---|---|
| Answered within 200 ms, from the fifth second on, thousands a second | 184; 134 | 205; 288 |
| The slowest refusal from the seventh second on, ms | 1,231; 1,136 | 456; 322 |
| Normal again | Within 1 s | The same |
| At 250,000 for 3 s, with a timeout of 3 s: failed calls | 0; 0, though only 235,000 and 228,000 were served | **24,018**; 0 |

One cold start with it failed 209,000 calls in its first six seconds. Two without it, which got relays as soon, failed 0 and 2,428. Whether it was the cause is not known.

## What failed

| Option | |
|---|---|
| Marks after turns of 3 ms and a gap, in place of 10 ms and two gaps | Far more calls were within 50 ms in one trial. But with flat calls the most served fell from 279,000 to 229,000, and 223,000, which was borne, failed 70,000 calls |
| The newest call first, in an overload | With the present marks almost none was within 50 ms either way, since the round trip is longer. A queue of 20 ms leaves it little to gain |
| Windows that grow by a tenth in an overload | Half as many retries, and slower refusals |
| Refuse new calls at once, and serve all that have queued | Every refusal would be quick. But at four times capacity, all would be refused for ten seconds while the backlog drained. Not built |
