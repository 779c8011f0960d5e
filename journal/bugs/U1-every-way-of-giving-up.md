# U1: a write whose caller had stopped waiting undid a later sale

**Decision.** Every way to stop waiting ends the call in `Engine::give_up`, before a later call is launched.
C gains `roamtree_give_up`, which Python calls when a task is cancelled or a blocking call is interrupted.
A client that closes, and a command that exits or gets a signal, wait up to two seconds for their cancellations.
A client's connections are reset when they close, and a server drops what it has not read of those.
No feature level is needed.

## Who found it, and how it showed

A tester of the client libraries. `asyncio.wait_for(index.put(key, "held"), 0.5)` timed out while two servers restarted. The task then put `sold`, and some of 500 keys ended as `held`.

## The cause

Only a deadline made a write [abandoned](../abandoned-writes.md). Python merely dropped the result, so the engine went on retrying. `should_give_up` was asked only at the next attempt.
Closing a client ended its cancellations along with its other calls, and a signal killed the command outright.

## The fix

[`giving_up.h`](../../src/client/giving_up.h) lists the ways. A call carries its C queue and tag as a label. Labels that are given up are collected, and one pass over the calls ends them before the next batch is launched.
The same place polls `should_give_up`. In asyncio the future's own `cancel` gives the call up, since after `task.cancel()` the caller can begin another write before the task has heard.

Reading this code showed one more fault. When group 0's silent leader was replaced, `repeat_calls_at_silent_leaders` also attempted the calls that had been begun in that turn and not launched.
Those went out unchecked and with no nonce, and then again under a new ID, so a write could take effect twice. It now skips them.

| Rejected by argument | Why |
|---|---|
| An index from labels to calls | Every call would pay for it |
| A search for each call that is given up | Cancelling 100,000 tasks would take 10¹⁰ steps |
| A close that waits for ever | No program could end during an outage |
| Giving up when a C queue is freed | Its calls are documented to go on |

One attempt failed: `abandon_calls` also put the engine in its closing state, but a test goes on using the engine. They are now two steps.

## Cost

16 bytes and one read of a thread-local for each call. A turn that launches calls asks each open `should_give_up`, which in a gateway is each write in flight. An asyncio call has one more coroutine.
In an outage, a close or a command whose write is unknown takes two seconds longer.

## What remains

Take an attempt that a proxy or a stalled server already holds, whose client cannot reach its group before it ends. The next client shares nothing with it, and nothing that the first sent after the attempt has arrived.
So to the cluster that run is the same as one in which the first client still waits, and the write is then rightly concurrent. Only a limit by clocks could refuse it.

## Tests

`tests/test_giving_up.py` withholds each attempt in a proxy, and delivers it after the sale. All its cases fail on 0.7.0. `EngineTest` has the labels, `should_give_up` and the calls that are not yet launched.

## A gap: a killed program that had forked

A tester of this fix killed a program whose worker lived on, and its write undid a later sale. The child still held the inherited sockets, so no reset was sent.
A child of `fork()` now closes its copies at once (`net/socket.cc`). That costs an `fstat` for each connection, and another in each child.
The test is `test_a_server_begins_no_write_of_a_client_that_was_killed`, with `forks`.
