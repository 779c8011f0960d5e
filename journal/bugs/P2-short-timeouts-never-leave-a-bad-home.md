# P2: a client with a timeout of 200 ms never left a paused home, or a stale route

**Status: fixed.** An attempt that outlives its call is now watched until it is answered or has had its full time. Its silence then counts against its
server. A call that runs out of time has its route fetched again.

## How it showed

With one of three servers paused, a client with a timeout of 150 ms failed every call for as long as the pause lasted. With 300 ms, every call was
refused on keys that had moved from a group that then went down.

## Cause

The client learned only within a call. A server was suspected when an attempt timed out before its call's deadline, and a route was fetched again at a call's
fifth refusal. A short call ended first, and the next began from nothing.

A sibling: after one refusal for overload, a call stayed marked as overloaded through later timeouts, and so never fetched its route again.

## Fix

In [`client/engine.h`](../../src/client/engine.h), such an attempt becomes an orphan. It is judged after the usual 200 ms, so a timeout of 1 ms makes no healthy
server a suspect. It keeps its place in its window meanwhile. `Engine::doubt_hints` has the route checked at a deadline, unless the call was
waiting for a known reason. A timeout clears the mark of overload.

About one in seven of the simulator's clients now has a timeout that is shorter than an attempt's.

## Cost

A call that fails at its deadline may cause one version check of a top leaf; calls share it. No format changed.

## Tests

| Test | Without the fix |
|---|---|
| `ShortTimeout.LeavesAPausedHome` | No call of 100 succeeded, with 20, 150 or 200 ms |
| `StaleRoute.ToAGroupThatIsDownIsLeftByCallsWithShortTimeouts` | No call of 100 succeeded |
| `Doubt.ARefusalForOverloadDoesNotExplainALaterSilence` | No route was fetched |
| `ShortTimeout.DoesNotTurnAClientFromAHealthyHome` | It passed. It guards against a fix that blames too soon |

On real processes, with a home paused, a client with a timeout of 150 ms now had 356 of 357 pairs of calls succeed.

## Attempt to break it

Read: every way in which an orphan is made, answered, expired or loses its link. Each leaves its window exactly once.

Run in the simulator, with every policy and timeouts of 15 and 150 ms, on five servers, under steady reads and writes: the home was paused, cut from the client in either direction, or isolated; the root's home was paused; or the client was isolated.
In the fourth second of each fault but the last, and in the third second after each had healed, at least 90% of reads and of writes succeeded. Every history was right.
