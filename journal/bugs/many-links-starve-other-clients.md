# A read-only client with many links kept other clients waiting

**Status: fixed.** When clients' time in a turn runs out, it is shared equally between *owners*, and only then between each owner's links. An owner is a host together with the holder of a certificate.

## How it showed

Found by the audit before this round, among the limits that the documents admitted: a hundred links held others up "for a second or two". But a host may have 4,096 links, and the wait grew with their number, well past any call's timeout.

## Cause

Time was shared between links. Each new link began level with the least served, so an honest call waited for one costly packet from every one of them.

## Fix

In a turn that follows a full one, `TcpNetwork::read_fairly` takes the links from a [`FairQueue`](../../src/net/fair_queue.h) of owners, as handshakes already were. An owner keeps its debt when it closes its links.

## Cost

A little work for each waiting link in such turns, which was not measured; other turns are as they were. At a saturated server, a host with one client gets as much time as a host with a hundred, if it asks for it.
Clients that share both a host and a certificate, or a host without TLS, can still hold each other up. Nothing tells them apart.

## Tests

`EventLoop.ACostlyClientGainsNothingByHavingManyLinks` counts the costly packets, of 40 links, that go ahead of three honest calls. Without the fix all 40 do.

## Attempt to break it

A read-only client sent costly packets of scans on about 500 links to one server. No call of another client on the same host failed, and the slowest took 0.43 s, against 0.31 s with no flood.
