# Strangers at a few addresses kept a gateway's clients out, or had them closed

**Status: fixed.** When connections, descriptors or memory run short, a connection that has not proved who it is makes way: the oldest of the address whose strangers take the most.

## How it showed

Found by a review of the fix of [X4](X4-one-host-keeps-new-links-out.md), and by looking for its siblings. Idle strangers at five addresses took every connection, or at two every descriptor, and a client with the password was rejected.
Strangers that each left a small command unfinished filled the buffers, and an authenticated client was then closed for being the fullest.

## Cause

The bounds for all connections together did not ask who had proved what.

## Fix

[`Strangers`](../../src/gateway/strangers.h) ranks the addresses. A new connection at a full gateway takes the place of a stranger whose address takes more than its own, and strangers together may have an eighth of the buffers.

## Cost

At a full gateway, a client that has not yet sent its password may lose its place. An address cannot take a place from itself, so a client that shares the strangers' address may still be rejected.

## Tests

`test_strangers_at_several_addresses_make_way_for_a_client` and `test_strangers_who_fill_the_buffers_cost_no_client_its_connection`, in `test_gateway_guessers.py`. They fail without the fix.

## Attempt to break it

A tester made 94,000 hostile connections to a full gateway. No authenticated client lost its connection.
