# A write that was given up undid a later, confirmed one

**Decision.** A client cancels each write that ends in *unknown*, by a write that only leaves a retry record, and its later calls on those keys wait for that.
The cancellation names one call, so a caller's ID stays good for a repeat.
The gateway makes commands wait for the writes of connections that have hung up, and for any write that has run for a second.
It does this after one more poll, so that it has seen every earlier close.
Each write carries a nonce for this, which also tells the writes of clones apart. All of it is in feature level 4.

## The problem

150 clients each sent `SET key held` and then `SET key sold` while the servers were down for six seconds. Like redis-rb, each closed its connection after 5 s and sent its command again.
The gateway went on retrying the first, and up to 61 keys ended as `held`. With the fix none did, in six rounds.

A write can be given up in four ways: it gets `UNKNOWN`; its connection is reset; its connection is closed; or its client walks away and the gateway is never told.
A close looks just like a client that has finished sending and wants its replies, such as `nc -N`, and those had to keep working.

## Stopping an attempt that is on its way

Only the last of these was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Stop the retries | An attempt may lie in a paused server, or on the network |
| Finish the write before the next call on its key | Needs nothing from servers. But it could run minutes later, over a sale that was made through another gateway |
| Acknowledge the write in its session | The mark cannot pass an older open write, so one dead group would hold up keys of sound ones. It does nothing for callers' IDs |
| Record a result under the caller's ID, or bar its date | The repeat that `RT.ONCE` is for could then never run |
| A one-off session for each cancellation | About 250 bytes of memory for ten minutes each, just when the cluster is in trouble |
| **A record under the write's own session and number, or under its caller's ID changed by a nonce** | Chosen. It moves, ages and is acknowledged like any retry record |

It lives in the engine, so programs that use the library get the same order. The cost is 8 bytes for each write, on the wire and in the log. A key is also unreadable to that one client while its group can log nothing.
A scan is cut short at such a key and not held as a whole, or one dead group would stop every scan with an open end.

## The gateway

Making every command wait for the writes to its key would hold a hot key to one write for each commit. So only *late* writes are waited for. With a threshold under the time of a commit, each write would wait for one that itself
had waited, and the queue would grow without end. So it is a second, and clients with shorter timeouts rely on their close being seen.

The extra poll was measured with redis-benchmark, on a machine with a load of 55 on 32 cores. Two runs each gave 9,900 and 12,300 `SET`s a second against 12,500 and 10,800 before, and 33,200 and 29,500 `GET`s against 25,900 and 32,500. The noise hides any cost.

## What went wrong

- The first version gave cancellations no room of their own. In 3 of 80 seeds (5019, 5026, 5038) the request ID table was full, so a key stayed unreadable for as long as IDs are kept. They may now exceed each limit by a quarter.
- The first version missed the close of a connection that still waited to be accepted, since a turn accepts only 64. Such a close is now dated back to when the backlog began.
- One story failed under the fetch policy, and looked like a cancellation that had got through. Its attempts had named an old leaf, and would have failed anyway. The stories now refresh the leaf first.

## Clones

Two copies of a process that made the same write in the same millisecond took one for a retry of the other once in 2²⁰, since only that much of the drawn number reached the server. The nonce is the whole number, and a session's
fingerprint covers it. A write with no nonce has the fingerprints that it always had. A home keeps a write with a nonce until its group is at level 4, and never strips it, since a retry without it would miss its record after a move.

## Limits

- Another gateway, or a restarted one, knows nothing of the write. The background cancellation narrows that window, and cannot close it.
- A close that a proxy holds back, or that is stuck behind unread commands, is not seen. Then only a write that has been running for a second is waited for.
- A write whose ID is over twenty minutes ahead is not cancelled. Its attempt would have to stay on its way for ten.

## Tests

`AbandonedWrite.*` holds attempts on the simulated network, under three policies and both kinds of ID. `SequencerTest.*` and `test_gateway_abandoned.py` cover the gateway.
