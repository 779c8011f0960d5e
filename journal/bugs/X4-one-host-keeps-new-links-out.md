# X4: one stranger's handshakes kept all new links out of a server, and stalled a gateway

**Status: fixed.** Each port computes its TLS handshakes on one thread of its own, whose time is shared equally between hosts.
Only X25519 and P-256 are offered. When there are too many handshakes, the host that has the most makes way.

## How it showed

A few hundred hellos a second from one host made every command from another fail with "No server answered". 1,900 hellos at once held up a gateway's
authenticated clients for 4 to 7 s.

## Cause

A server's handshakes waited in one queue for 5 ms a turn, and an honest one had to pass through it twice within 3 s. The gateway had no limit at all.
The stranger also chose the key exchange, from whatever the system's OpenSSL allowed.

## Fix

The loop keeps the socket, reads a piece, and lends the session to the [`HandshakeWorker`](../../src/net/handshake_worker.h) for one step. So quotas, deadlines
and closing stay on the loop, and closing a link cancels its step without waiting. The worker charges each host for its CPU time, and serves the one that has had
least. [H20](H20-a-crowd-never-gets-back-in.md) explains the order beyond that.

One thread, and not a pool, because that bounds what strangers can take of a machine. A server's own dials use it too, each with its own share. The client library gains no thread.

Five hosts could also fill the 2,048 places, and so have an honest handshake closed for being the oldest. Now the 32 oldest are compared, and one that has had no
answer goes first, and then one from the host that has the most.

## Cost

One more thread for each port with TLS. A peer that offers neither X25519 nor P-256 is refused; every release of roamtree offers X25519 unless the system's configuration forbids it.
Whoever shares a source address with a stranger shares its lot, and a flood from many addresses can still crowd out new links, as [the documents](../../docs/security.md#what-is-not-covered) say.

## Tests

- `test_strangers.py`, `test_the_thread_that_serves_does_not_compute_handshakes`. Without the fix that thread took 99% or more of the process's CPU time, in a server and in a gateway.
- There too, `test_only_cheap_key_exchanges_are_offered`. Without the fix all three ports took P-384. The still slower ffdhe8192 was not run, since the test machine's configuration of OpenSSL turns it off.
- `Handshakes.OneHostsFloodDoesNotHoldUpAnotherHost`, `Handshakes.TheHostThatHasTheMostMakesWay` and `FairQueue.*`. They fail with one queue in order of arrival, and with the oldest closed.

Both original reproductions now pass.

## Attempt to break it

Two faults were found by trying, and are fixed. Each has a test in `test_strangers.py` that failed before.

- The fix locked out a gateway's clients whose certificates are on P-384 or P-521, under TLS 1.2, where the list of groups also bounds a certificate's curve. The list is now widened once the key exchange has been chosen
  (`test_a_certificates_curve_need_not_be_one_of_the_key_exchanges`).
- With `ulimit -n` under about 2,700, one stranger's idle connections took all of a gateway's descriptors. If clients must prove who they are, a host may now have half of that limit, as at a server
  (`test_one_host_cannot_take_all_of_a_gateways_descriptors`).

About 40,000 connections a second from one host, idle or with a hello, delayed another's new link to a server or a gateway by at most 1.3 s.

Nine bytes that announce a long hello make OpenSSL set room aside for it. That came to 70 KiB a connection: 141 MiB at a server for the 2,000 handshakes of four hosts, and 127 MiB at a gateway for one host's 1,900. The limits on connections bound it, and it was left.

Guesses of a gateway's password were still not slowed. [They are now](guesses-of-the-password.md).

Both mendings were reviewed by reading only. The wider list of curves cannot buy a costly key exchange, since the gateway refuses to renegotiate. Two addresses could still take all of a gateway's descriptors between them, if `ulimit -n` was low. [That is fixed too](strangers-crowd-out-a-gateways-clients.md).
