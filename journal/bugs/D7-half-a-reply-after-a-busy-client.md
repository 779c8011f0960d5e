# D7: node-redis got bytes of other replies after its program had been busy

**Status: fixed, but for what is proved below.** A client that is slow to read runs nothing more, but may take its replies whole.

## How it showed

A tester of the gateway kept node-redis 4 busy for 33 s with 16 MB of replies on their way.

## Cause

The gateway closed the connection in the middle of a reply, and node-redis 4 carries that half over to its next one.

## Fix

The timeout winds the conversation down, and the kernel's own timeout is lifted meanwhile. Such a client keeps its connection for longer, within the bounds on memory and connections.

## Test

`test_a_client_that_was_busy_for_long_gets_only_whole_replies` fails on 0.7.0. The tester's script passes.

## What remains

A reply that is larger than the sockets can be finished only if its client reads. A gateway that must stop, or keep its bound on memory, cannot wait for that without end, and one that crashes cannot wait at all.
The client's next connection carries no sign of the half that it kept. So no server can prevent this, and Redis does not. node-redis 5 resets its decoder.
