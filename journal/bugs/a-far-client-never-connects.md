# Without TLS, a client with a round trip of over 500 ms could never connect

**Status: fixed,** in two steps (U12). The first reached a round trip of 1.5 s, and [the second](#the-second-fix) the rest. No answer was wrong.

## How it showed

Found by a tester of the clients, with a proxy that delayed one client's packets as a satellite link would. Every call was refused with "No server answered", whatever its timeout.

## Cause

A dial was given up after a fixed second, and the server's greeting arrives after two round trips. With TLS the limit is 3 s.

## Fix

A client whose dial times out while it has no link at all allows its next dials 3 s too, until one connects within half a second (`net/tcp_network.cc`).
A client that has a link gives up a paused server as soon as it did, and servers dial as they did.

A server waits 3 s for a dialler's greeting, as it does with TLS. It first waited 1 s, which is the limit that the figures below met.

## Cost

A far client loses a second on its first dial. After a time in which it reached nobody, a near client may take 2 s longer to give up a silent server.

## Tests

`EventLoop.AClientThatReachesNoServerInTimeWaitsLonger` fails without the fix, and `…ThatHasALinkWaitsNoLonger` guards its limit.
The tester's case, on three real servers, served none of 14 commands at 560 ms before. It now serves all 14 at 550 and at 900 ms, and none at 1,200 ms.
`EventLoop.AServerWaitsForTheGreetingOfAClientThatIsVeryFar` fails with that second.

## Attempt to break it

After all servers were paused or cut off for 6 to 13 s, and all or two came back, six clients were served again within 0.7 s in each of 12 rounds, against 1.0 s before the fix. A new client with up to 16 silent addresses in its list was no slower. At 800 ms, all 14 commands were served.

## The second fix

A client still could not connect over 1.5 s, nor over 500 ms while it had a link to a near server. Four limits stood in its way: its dial's, the server's 3 s, `TCP_USER_TIMEOUT` at both ends, and a new client's hanging up after 4 s.

Doubling a dial's patience was considered, and not built: a paused server looks like a far one, and would be given up ever later. Instead the dial fails on time, and only its connection is kept, for a later dial to take over (`net/tcp_network_handshakes.cc`).
The failed dial's packets are dropped, so a write that was ruled out never arrives. A server waits past 3 s while it has few handshakes. TCP may always retransmit for five round trips, and a new client does not hang up a link that it has only just got.

**Cost.** A client keeps one more socket for each silent server, for 90 s. A stranger can hold 64 handshakes a host, and 256 in all, for 90 s and not 3. Over a round trip of 300 ms, a dead link is noticed later. No format changes.
The 90 s allow a round trip of 30 s with TLS. Servers of earlier releases still wait only 3 s.

**Tests.** `test_a_far_client_is_served`, at 3.2 s with TLS and without, is refused without the fix. `Handshakes.AFarClientConnects…` checks that dials still fail on time, and `…AServerWaitsLongForOnlyAFew…` the server's bound.
A proxy hides the delay from the kernel, so no test covers the change to `TCP_USER_TIMEOUT`. It was tried once with IP packets delayed between two network namespaces: a new client's `put` and `get` each took 10 s at a round trip of 2 s, 12 s with TLS, and 26 s at 5 s.
