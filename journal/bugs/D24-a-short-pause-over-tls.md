# D24: over TLS, a briefly paused gateway undid a sale

**Status: fixed.** Over TLS, the write of a client that has hung up begins only once that client has acknowledged a byte.

## How it showed

A tester of [D3](D3-a-paused-gateway-undoes-a-sale.md)'s fix repeated its short pause with phpredis over TLS.

## Cause

TLS's goodbye is data, so the kernel showed no wait between the last data and the close.

## Fix

Unlike RESP, TLS has a byte that can precede any reply: the first of its record. The gateway sends that early, and a closed socket answers with a reset. Such a write can wait 40 ms longer.
A reset also clears the kernel's count of what is unacknowledged, so the socket's state is now checked with it.

## Test

`test_over_tls_a_client_that_has_left_is_told_from_one_that_has_sent_all` fails without the fix.
