# A sampled trace shows where calls wait

**Decision.** A client traces one attempt in 1,021. The [trace](../src/net/tracer.h) is twelve durations, which travel in the same packets as the call and its answer.
Each process adds what it has measured by its own clock, and takes the rest of a round trip as the time on that link.
A trace waits in a process until a packet leaves that names its call. So relays, moves and retries need not know of it, and it follows a call through either spelling.
A home only names what the call waits for. The benchmark, `explain get` and the metrics report it ([the stages](../docs/monitoring.md#where-calls-wait)).

## The problem

On a fleet, `append` had a median of 846 ms while no server was a third busy, and a cold start failed 696,000 calls. Nobody could say where those calls had waited.
Commit 7531d539 had a trial, which wrote events to a file in each process. It needed one clock for all, so it worked only on one machine.

## The options

These were judged by argument.

| Option | |
|---|---|
| Events that are collected from every process | Needs a collector, and clocks that agree to a fraction of a millisecond |
| Histograms of each queue, in each server | They cannot say which waits one slow call met, and miss the time on links |
| A trace inside the section's header | A section's reads and writes are answered apart, and the calls that wait longest have been inflated and have no section |
| A field of the continuation and of the flat call | Every place that passes a call on would have to stamp it, and none of them knows when the packet leaves, which is the longest wait |
| **A field of the packet, attached as it leaves** | Two hooks, in the transport |
| One trace in a fixed time, and not in a fixed count | The first call after a pause would be picked too often |

## What it costs

While a process holds a trace, it walks the fields of each packet that it sends. It reads the calls of only those sections whose header is marked.
A server keeps at most 1,024 traces, and believes nothing that a trace says: its metrics hold only what it has measured.

A trace is of one attempt. One that is never answered leaves none, and its time shows as the `client` stage of the next attempt.
