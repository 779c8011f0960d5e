# D7: node-redis got bytes of other replies after its program had been busy

**Status: partly fixed.** A client that is slow to read runs nothing more, but may take its replies whole.

## How it showed

A tester of the gateway kept node-redis 4 busy for 33 s with 16 MB of replies on their way.

## Cause

The gateway closed the connection in the middle of a reply, and node-redis 4 carries that half over to its next one.

## Fix

The timeout winds the conversation down, and the kernel's own timeout is lifted meanwhile. Such a client keeps its connection for longer, within the bounds on memory and connections.

## Test

`test_a_client_that_was_busy_for_long_gets_only_whole_replies` fails on 0.7.0. The tester's script passes.

## What remains

The bound on memory, a stop and a crash can still cut a reply.
