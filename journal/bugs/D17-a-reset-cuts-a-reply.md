# D17: node-redis 4 got a wrong value if it caught up slowly

**Status: fixed.** When the gateway ends a user's connection, it keeps the socket until the client has closed its own.

## How it showed

A tester of clients let node-redis 4 work through 6 MB of replies in its socket, after [D7](D7-half-a-reply-after-a-busy-client.md)'s timeout, and send a command for each.

## Cause

The gateway closed a second after the last reply had reached the client's kernel. The next command drew a reset, and the client lost the rest, in the middle of a reply.

## Fix

Nothing shows what a client has read, so there is no timeout. Such a connection counts against the limits, as an idle one does. A stranger, a client that sends over 16 MiB more, and the clients of a gateway that is stopping still get one second.

## Test

`test_a_client_that_has_replies_unread_is_not_reset` fails without the fix.
