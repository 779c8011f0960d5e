# An overload is a queue that has grown for three seconds

[One judgement for all windows](../flat-waiting.md) has replaced this.

A client's [window](../../src/client/windows.h) used to refuse only once it held three seconds of calls. It now also does so once its queue has grown steadily for three seconds.
While any window refuses, the others wait out only a quarter of a second, since an overloaded cluster keeps moving its ranges.
A retry at the head of a queue counts from its call's start, where it used to hide the backlog.
With relays, the calls in flight fell from 1.1 million to 350,000, and recovery from 4 s to 2.
The calls of an overload's first three seconds still wait for seconds, because an opening looks the same.

## The problem

A cluster serves two or three times its capacity if latency is ignored. So three times the capacity is a slight excess, and it took ten seconds to pile up three seconds of calls. Nothing was refused, and everything waited.

## Measured

Single runs on 15 cores of a busy machine. In the first two the clients were short of cores as well.

| Servers, clients, offered | Code | Served | Calls in flight after 6 s | Normal after |
|---|---|---|---|---|
| 6, 9, 2.7M for 16 s | 2ac5234 | 2.3 to 2.8M | 100,000 to 200,000, for up to 3.4 s | 4 s |
| | New | 2.2 to 3.0M | 30,000 to 80,000, for up to 1.2 s | 1 s |
| 6 with 2 relays, 45, 2.4M for 12 s | 2ac5234 | 710,000 to 950,000 | 0.7 to 1.2 million | 4 s |
| | New | 670,000 to 970,000 | 350,000 | 2 s |
| 4 with 1 relay, 22, 1.5M for 12 s | New | 600,000 | 90,000; refusals within 0.4 s | 1 s |

The three rules were not measured one by one. In the last row writes were a third of what was served, and a fifth of what was offered: a home refuses reads whose answers would clog its link to the relay.

## Refusals in a cold start

On many machines, the first traffic after a load then had refusals in its fourth second, for up to 1% of that time's calls, though the clients' queues had been draining for two. One window's growth was enough.
So no overload now begins while a client's total falls. That was added after the runs above, and has only a unit test.

## What was not kept

| Option | |
|---|---|
| A window that was marked lately grows by an eighth in a round trip, and does not double | In the last row, retries fell from 5.4 to 1.7 million, but 500,000 were served in place of 600,000 |
| Judge by the backlog alone | Callers who each wait for an answer would be refused. Their queue's length cannot keep growing, so both must |
| Only a measure for the whole client | In the first row the total fell as ranges were spread, while one home's queue grew. Not built |
| Refuse a large excess sooner | In `drop`, and in a cold start, a quarter of the calls are served for a second, and none may fail. Not built |

A call that queues is still prepared twice. Most of its cost in a profile was cache misses, from the length of the queue.

## The row `overload`, on small clusters

One run each of 3093864, on 15 cores of a machine that was also building. The capacities were assumed, and not searched for.

| Servers, clients | Assumed capacity | Served during 30 s at three times that | Failed | Normal after |
|---|---|---|---|---|
| 6, 9 | 700,000 | 2.76 times | None, but calls took up to 5.6 s. Few were in flight, so they waited in the benchmark's clients | 5.4 s |
| 3, 12 | 500,000 | 2.97 times | 273,234, or 0.6%. The slowest refusal took 2.3 s | The queues were gone in 1 s |

The script gave 14.5 s for the second, since single tenths of a second went on having over 1% of slow calls. The calm before the overload had such a second too.
So more than enough is served, and **refusals are still not quick**.
