# Calls stay flat at their client

**Decision.** A lookup, a scan or a write on one key is [a slot of 64 bytes](../src/client/flat_calls.h) in the ring of pending calls, and its bytes lie in a section.
The clock, the way to the home, the session, the windows and the timer are dealt with once for a section. A result goes straight to its callback.
Anything else *inflates* the call into the object that it would have been, so waiting, retries and outcomes are still written once, in the engine.
Reads that a client or a relay answers from its mirrors stay flat too, and wait for checks as one.
The library's cost for a call fell from 2.7 µs to 1.4 or 1.5. That is still 1.9 to 2.4 times the limit, and the aim was twice at most.

## The problem

With 100 calls in a packet the library spent about four times what [a prototype](flat-calls.md) did, and no function had a twentieth of that.
Each call had two objects and a continuation. It read the clock twice, and looked up its window, its home and its link several times each. Every callback opened and shut the gate for forks.

## The options

| Option | Verdict |
|---|---|
| A lane of its own, whose calls begin again as objects if anything is unusual | It was tried for reads, and gained a third. But a write that begins again would lose its ID and its doubt, and the lane had to close while any write was abandoned |
| One object for every call, made smaller | Not built. The state for retries is five lines of the cache, and nearly no call needs it |
| **A slot that becomes the object in place,** with the same serial number, name, nonce and ID | Chosen. The engine inflates the sections that an event concerns, and then runs as it always has |
| Rows that unpack when they are first read | Not built. Every caller in this project reads all its rows, so the cost would only move from the library to its caller. `Rows` would also need a lock, since two threads may read one |

A section holds one number of the session, below those of its writes, and so keeps them all unacknowledged until its last call ends.
A call that must wait for its window was an object at first, and [now stays flat](flat-waiting.md). An object's attempts still leave in sections.
Below feature level 9, and under the policies `ship` and `fetch`, every call is an object. So is a write with `should_give_up`, or with a value of 16 KiB.

A flat call reads no clock when it starts. Without `own_thread`, its timeout therefore counts from the client's next turn.

## What each step gained

`onsale` under `route`, with 20 clients, one relay, one home, TLS and 300,000 calls a second. The figures are µs of the library's CPU for a call, as the benchmark estimates it.
The machine was compiling meanwhile, and runs of one build differed by a fifth. So only the first step shows in the total, and the others are shares of a profile.

| Step | Gain |
|---|---|
| Flat calls | 3.49 to 1.62, with 130 calls in a packet; one run each |
| No gate for forks when such a call starts | 1.3% of the profile to none |
| Prefetching the slots of a packet's answers | 3.2% to 0.8% |
| Routing sixteen calls in step | 4.0% to 2.9% |
| Copying rows 32 bytes at a time; then keeping the last key in registers; then leaving values in one copy of the packed bytes | **Nothing that showed:** 3.8%, 3.9%, 4.2%, 4.3%. Not filling the buffer with zeros saved 0.7% |
| Finding mirrors' ranges sixteen at a time; prefetching the leaves of sixteen changes; flat answers from a relay's mirrors; one waking of a C caller for a packet | Not measured alone |

In the end, with 93 to 100 calls in a packet, in this order:

| | 0.8.0 | Now | The prototype | Ratio |
|---|---|---|---|---|
| First pair | | 1.44 | 0.61 | 2.4 |
| Second pair | 2.74 | 1.37 | 0.57 | 2.4 |
| Third pair | | 1.55 | 0.80 | 1.9 |

The prototype's figure includes touching each row. Ours includes some of the benchmark's own work, which a profile puts a quarter higher than the benchmark does.

## Other interfaces

One thread, with three servers and no TLS. A fifth of the calls are puts. These are two alternate runs, of the library before and after, each with its own servers.

| µs of the process's CPU for a call | Before | After |
|---|---|---|
| C, 1,000 in flight, values of 20 bytes | 4.8, 4.8 | 2.7, 2.9 |
| C, 200 in flight, values of 8,000 bytes | 14.2, 14.9 | 11.9, 11.8 |
| Python's asyncio, 200 tasks, 20 bytes | 12.5, 12.8 | 10.8, 11.0 |
| The same with 8,000 bytes | 20.9, 22.3 | 21.6, 21.5 |
| One blocking lookup at a time, from C: its median latency in µs | 236, 280 | 270, 270 |

A later pair of alternate runs set the library, with [fair windows](fair-windows.md), beside 9b24df91's. Each had three servers of its own, and the policy `route`.

| µs of the process's CPU for a call | 9b24df91 | Later |
|---|---|---|
| C, 1,000 in flight, 20 bytes | 3.1, 2.9 | 1.5, 1.3 |
| C, 200 in flight, 8,000 bytes | 8.6, 8.5 | 7.3, 7.6 |
| Python's asyncio, 200 tasks, 20 bytes | 8.8, 10.3 | 9.2, 9.4 |
| The same with 8,000 bytes | 15.4, 12.8 | 12.4, 13.6 |
| One blocking lookup at a time, from C: its mean latency in µs | 201, 238 | 221, 234 |

**Python gains nothing that shows.** Its event loop's thread takes 6 to 7 µs of the 9, most of it in the interpreter.
In C, the allocator is a quarter of the time with small values. With large ones, copies are a fifth, and the allocator a sixth.

## Fetch or ship

The same shape, in single runs of 5 s. Each cell is the library's µs for a call, and the servers'. The rows at 300,000 ran while the machine was about a third slower than above.

| | `route` | `adaptive` | Mirrored at clients |
|---|---|---|---|
| `browse` at 300,000 | 2.0, 3.1 | 2.7, 1.4 | All |
| `browse` at 1.3M | Served 654,000, and calls failed | 1.2, 0.3; p99 of 28 ms | All |
| `hotkey` at 1.3M | 0.5, 0.9 | 0.9, 0.4 | 99% |
| `drop` with a peak of 800,000 | Median 43 ms, p99 88 | Median 26 ms, p99 110 | None |
| `onsale` at 800,000, an overload | Served 557,000 | **Served 389,000** | 4% |

A mirrored read costs its client 0.4 to 0.8 µs more than a shipped one, and spares the servers 0.5 to 1.7. [The prices](../src/walk/prices.cc) say 0.5 and 1, so they stay as they were.
A change took about 0.6 µs to replay, by a profile. Its price of 4 µs was [never a timing](waiting-in-the-price.md), and no lower one was tried.

**It is not shown that `adaptive` loses under 5% everywhere.** In the overload it lost 30%, in one run that followed the other on the same cluster.
There the clients' own cores were nearly full: calls that wait or are retried are objects, and the library spent 5 to 7 µs for each call that was served.

## What stands in the way

**Most of what is left is paid for each packet, and not for each call.** With 432 calls in a packet and a core for each client, a call cost 0.78 µs. With 133, and four clients on a core, it cost about 1.65.
That fits 0.4 µs for a call and 170 µs for a packet. The prototype's whole packet of 100 calls takes about 60.
A client sleeps once for each packet, and makes five system calls. The kernel and TLS are about half of those 170 µs. The rest is spread over the turn, the packet's envelope and each section's first touch of its group's state.
The likely cause is cold caches: samples fell on 250 pages of the program's code. Huge pages for the heap made no difference. Putting the hot functions together was not tried.

## What went wrong

- The first prefetch did nothing. GCC deletes a call to a function that only prefetches, unless that is always inlined.
- A scan's flat answer does not say what it covers. A scan that had been shortened for an abandoned write, and had then waited for its route, left flat once that write was cancelled, and its short answer was taken for the whole. One seed in 300 found it.
- An object's attempt could lie in an unsent section while its link closed. The engine then ruled it out, and it left by the next link. No seed found that in 650; reading did.
- The stall in unpacking rows was taken for a failed forwarding of stores, and two rewrites were aimed at that. The loop is simply about 55 instructions a row.
