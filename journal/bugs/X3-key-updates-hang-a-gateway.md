# X3: one connection without the password hung a gateway with TLS key updates

**Status: fixed.** OpenSSL is never given a socket. Each port reads a bounded piece and feeds it to a `TlsSession`, which ends a connection that
puts more than 32 key updates in one piece. Clients of a gateway that have not proved who they are share 5 ms of each turn.

## How it showed

A stranger who sent nothing but key updates held up every client of a gateway for as long as it kept sending.

## Cause

The gateway gave OpenSSL its socket, and `SSL_read_ex` handles records without data until the socket is empty. There were three siblings:

- The HTTP port did the same, on a thread for each connection, past its limits of 16 KiB and 5 s.
- A server read only 256 KiB at once, but that holds over 9,000 key updates.
- The gateway bounded each connection's share of a turn, but a stranger may have 2,000 connections.

## Fix

The gateway's `Stream` and the HTTP port's `Connection` use `TlsSession`, as links do. The HTTP port reads at most 64 KiB from a socket.
The gateway reads 4 KiB at a time from a stranger, after its other clients, with hosts taking turns ([`fair_queue.h`](../../src/net/fair_queue.h)).
It also closes a connection on which alerts pile up unread.

## Cost

No format changes. With TLS the gateway copies bytes once more each way; that was not measured. On a busy gateway, a crowd that has yet to send `AUTH` gets in more slowly.

## Tests

Both are in `test_strangers.py`.

- `test_a_key_may_be_changed_but_not_without_end`, at each port: a request after two key updates is answered, and one after 2,000 is not. Without the fix all three ports worked through them and answered.
- `test_a_gateway_serves_its_clients_before_it_reads_all_that_strangers_sent`. Without the fix, 102,400 commands of strangers ran before a client's one.

The original reproduction, with 800,000 key updates, now passes. `Stream.BreaksWhenAlertsPileUpUnsent` tests the bound on unread alerts.

## Attempt to break it

Nothing was found. By running: a client that sends 1,500 reads in the same write as the end of its handshake, and then closes its half by TCP, by TLS or by both, got all 3 MB of replies, under TLS 1.2 and 1.3.
A gateway and a server with 520 handshakes under way between them stopped at once, and exited 0. The bound on unread alerts was only read.
