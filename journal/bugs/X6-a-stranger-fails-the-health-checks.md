# X6: a stranger made a sound process fail `/healthz`

**Status: fixed.** When the HTTP port is full, the host that has the most connections loses its oldest, and the thread that accepts never waits for a handler.

## How it showed

Idle connections from one host closed a server's probes before they had sent their request. Requests for `/readyz`, which takes 2 s at a gateway whose
cluster is down, made every probe of that gateway late. An orchestrator would restart the process.

## Cause

The port closed the oldest of its 32 connections, whoever's it was, and then waited for that connection's thread.

## Fix

A connection that is closed keeps its thread until its handler returns, and nobody waits for that. Such threads count against their host: at 40 threads for one host,
or 128 in all, a new connection is closed at once. Once 64 are taken, a host may have only two. Handshakes are computed on one thread, [fairly between hosts](X4-one-host-keeps-new-links-out.md).

`/readyz` still asks the cluster each time. Answering from the last ping would help only a probe that has the stranger's address, and idle connections could close that one anyway.

## Cost

Up to 128 threads and descriptors, where there were 32. Hosts are told apart only by their source address, so the port is not defended against a stranger who has the
probe's address, or over thirty addresses at once.

## Tests

- `HttpPort.AStrangersIdleConnectionsCloseOnlyEachOther` and `HttpPort.AStrangersSlowRequestsDelayNoProbeAndTakeFewThreads`. Without the fix, the probe got no answer in either.
- `HttpPort.AFewStrangersTogetherCannotTakeAllTheThreads`. It fails without the rule of two.
- `http_fuzz` sends requests to a real port, in the clear. The library that parses them is built without coverage, so the fuzzer is given the words of HTTP. 20,000 inputs found nothing.

The original reproduction now passes, for the server and for the gateway.

## Attempt to break it

One host could still fail the probes, by connecting 60,000 times a second and sending nothing. Each connection got a thread, which takes longer than that, so the listener's queue stayed full. Of 7 probes, 2 got no answer in 5 s and 3 more took over 2 s.

That is fixed. While over 256 connections wait, a host gets a thread for only 8 of each 1,024 arrivals, and the rest are closed at once. Then 32 probes were all answered within 1.5 s, as at the other ports, though that flood reached only about 40,000 a second.
A first try, which turned connections away only while the port was full, did not help: connections that are reset at once never fill it.

`test_a_flood_of_http_connections_is_turned_away_without_a_thread_for_each`, in `test_strangers.py`, failed before.

That guard was reviewed by reading only. Its table is bounded by a round, and it does nothing while the queue is short. It slows no flood that comes from 128 addresses or more.
