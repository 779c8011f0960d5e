# V2: half of an `atomic` was called an instant

**Decided.** A batch is an instant only by a mark, by one settled leg, or because the last was one and nothing has been shown since.
A token says whether it is at an instant. One of 0.7.0 does not, so it costs a mark.
A new watch of whole instants drops the changes up to its first instant, and a resumed one gives them.
So in several groups it needs every group up in order to begin. An idle watcher still takes no marks.

## How it showed

A tester of the client libraries began watches of whole instants beside four writers. About half showed an order without its payment, for good. The token of a plain watch, resumed with that option, was called an instant in the middle of a transfer.

## The cause

`Watch::answer` took an empty buffer for an instant. But each group begins at a moment of its own, and a token may lie anywhere.

## The fix

The rule above replaces `is_instant || whole_instants_`.

## Tests

`WatchClaims`: `ANewWatchOfWholeInstantsBeginsAfterAnAtomic` and `ATokenWithinAnAtomicIsNoInstant`. `AnIdleWatcherOfWholeInstantsTakesNoMarks` guards the cost.

## What is left

A watch with neither rows nor whole instants still begins at different moments in its groups, and a later resume with that option cannot bring back what came before those. The manual says so.
Two cures were weighed. A mark for each plain watch would make its beginning wait for seconds, and for every group of the cluster. Refusing such a token would depend on whether anybody was writing as it began.
[V13](V13-an-uneven-beginning.md) has since kept such a watch from claiming an instant.

## A regression: a polled watch never began

A tester of this fix ran `asyncio.wait_for(anext(watch), 0.05)` in a loop. The beginning now waits for a mark, a cancelled step gives its call up (U1), and the engine keeps a given-up watch only under a token. So each step began afresh.
In Python a watch's first call now belongs to its iterator, and the next step goes on waiting for it (`_watch_beginning.py`). If nobody does, it ends by itself. Each asyncio call pays one more function call.
Keeping it in the engine under its range was rejected: another new watch could take it, and get rows from before a confirmed write.
The tests are the two `test_a_watch_begins_though_each_step_is_*`.
[V16](V16-a-polled-watch-never-begins.md) has since done so for watches without rows.
