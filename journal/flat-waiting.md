# Calls wait flat, and an overload is judged by how long they have waited

**Decision.** A call that waits for its [window](../src/client/windows.h), or that a server refuses for overload, [stays flat](../src/client/flat_waiting.cc), and can be refused as it is.
An attempt is not repeated while its group answers late but in order.
One measure, the backlog, decides for all of a client's windows: the oldest call goes first while it is brief, the newest while it keeps growing, and after three seconds of that the excess is refused within 40 ms.
Offered 1.7 times what they bore, six servers served 1.1M to 1.3M calls a second, where they had served 0.7M. A call cost its client 6 to 8 µs, and not 22.
That replaces [a judgement for each window](replaced/growing-queues.md). **The refusals of an overload's first seconds are still slow,** and so are those of a slight one.

## The problem

A call that queued became an object, and was described, routed and numbered twice. So a queue made its own calls three times as dear.
On a fleet at 6M a second, clients then starved their machines. They read their answers late, took the attempts for lost, and repeated them.

Each window also waited for three seconds of its own growth, and began again when its range moved. Three further rules patched that: a shorter surge while another window refused, a count of all queues, and a second test of growth.

## The design

| Question | Chosen | Not chosen |
|---|---|---|
| What queues? | A ticket for each call. The calls' bytes share a section that never leaves | A queue of whole sections. With 40 homes a section has two calls, and a move divides it |
| How does a refused call back off? | It does not. The refusal narrows its window, and it queues at its old place. The third refusal makes it an object, which may try another way | A timer for each refusal, which is a second controller of the same thing |
| Its name | It keeps its nonce, and its next attempt has the next number | A new call. A duplicate of the old refusal could then be taken for that of an attempt which took effect |
| When is an attempt lost? | After its timeout, unless the link or its window is working through a queue. The whole section is then given more time | A longer timeout at congested groups, which would slow a fail-over just where it matters |
| Is a late write a mark? | No. A slow disk makes writes late with nothing queued | |
| What is growth? | Queues that reach a new greatest length while the backlog is over half a second. Callers who each wait for an answer cannot keep doing that | Growth by a tenth in each second, in both length and time |
| Who goes first in a surge? | The newest, until the oldest has used half of its timeout. So the order costs no call its timeout | Always the newest. An opening's slowest call would then wait for the whole opening |
| What ends an overload? | A second in which under one call in 20 is refused | A second with no refusal, which near capacity may never come |

Cancellations, and writes that hold a sequence number, have lower *ranks*, and nothing passes those. Callers' priorities can be three more ranks. No other order among calls in flight is promised.

## Measured

Six servers on a core each, 10M keys, TLS, a round trip of 2 ms, three relays, 100 clients, `onsale` and timeouts of 3 s. Both builds bore 840,000 a second.
These are runs of 8 s at 1,428,000, one before and two of each kind after. The machine's host took some of its cores in the run before, and in the first of each pair.

| | Served, thousands a second | Within 150 ms, in the last 3 s | Client's µs | Retries for a call | The slowest refusal in the last 3 s, ms |
|---|---|---|---|---|---|
| Before | 691 | 414 | 22.4 | 0.18 | 1,673 |
| Flat waiting, and one overload | 1,088; 1,242 | 420; 1,011 | 8.5; 6.7 | 0.11; 0.16 | 1,181; 1,870 |
| And no repeats while a group answers | **1,116; 1,261** | **1,126; 1,408** | 8.0; 6.3 | 0.02; 0.07 | 1,040; 60 |

The first two changes were not measured apart. A cold start at 588,000 and `drop` with a peak of 672,000 failed no call, before or after.

The servers spend about 4 µs on a call in such an overload, and 6 at 840,000, since their batches are larger. So 1.7 times what is borne is barely more than they can serve.
Clients then begin to refuse at different times, and stop again. That is why refusals were slow in three runs of four.

## What was tried and left

| Option | Result |
|---|---|
| A window that was marked lately grows by an eighth in a round trip | 1,070 and 1,330 served. No gain showed |
| That, with marks after turns of 12 ms in place of 17, and a laxer limit on links | 1,163 and 1,463 served, with the fewest retries. It is worth trying on a fleet |
| A mark narrows nothing if its answer came within 100 ms, or 150; a least width of 32 | These were meant for servers that their hosts starve, whose marks no narrowing can stop. With every server stopped for 12 ms in 30, or for 150 ms in 1,350, none was better. The machine was so noisy that two runs of one build served 544,000 and 273,000 |

## What stands in the way

- **An opening looks like an overload.** A call of the first three or four seconds may wait that long before it is refused. Only a server could tell the two apart, by saying that the cluster has no room left.
- **A stall is still answered by repeats.** With stops of 150 ms, 0.3 to 0.5 attempts were repeated for each call, a third of them through the second relay. Those calls become objects.
- **Windows double until they are marked.** With one hot key at 4M a second under `route`, there were 1.6 retries for each call, nearly all after refusals.
- **Reads of a client's own mirrors have no window.** When their checks fail, all become objects at once.
