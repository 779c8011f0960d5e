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
