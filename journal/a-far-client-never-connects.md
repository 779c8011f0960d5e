# Without TLS, a client with a round trip of over 500 ms could never connect

**Status: partly fixed.** Such a client now connects, if its round trip is under 1.5 s. No answer was wrong.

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

## Known issue

Without TLS, a client cannot connect if its round trip is over 1.5 s, nor to a server over 500 ms away while it has a link to a near one. Its calls may be refused, but nothing is lost. Run the client, or a gateway, nearer to the servers.
