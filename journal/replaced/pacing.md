# Pacing

This has been replaced by [one batching rule](batching.md).

## The problem

A busy loop lets work gather between turns, since every turn costs a packet for each peer
([event-loop.md](../event-loop.md)). The first version always waited 1 ms. That is too long for a lightly
loaded server, where a write waits for about six turns and has 10 ms in all, and too short for a
saturated one: at 1.5M operations a second on twelve servers, 43% of their time was in the kernel.

The runs here are single ones, on a 32-core machine that other jobs shared, with 12 servers.

## Options

At 1.5M operations a second, 100 clients and a 2 ms round trip; two alternating runs of each of the last two.

| | Server CPU an operation | Packets in | Lookup p50 | Write p50 |
|---|---|---|---|---|
| Always 1 ms | 7.5 µs | 0.55 | 5.8 ms | 13.7 ms |
| A server's turns stretch to 4 ms, and its clients' follow (8a79996) | 6.0, 6.0 µs | 0.31, 0.28 | 9.1, 9.9 ms | 22.3, 24.8 ms |
| **Its turns stay at 1 ms, and only its clients slow down** | 6.5, 6.6 µs | 0.22, 0.22 | 9.0, 8.8 ms | 15.0, 15.1 ms |

A write crosses servers' turns four times and a client's once, so stretching the servers' costs it four
times as much for nearly the same saving. A server that is over 80% busy now asks its clients, in each
packet, to let new calls gather for longer; they still read their replies at once.

In the other direction, a loop that is under 28% busy shortens its pace, down to 0.25 ms. That spends
idle time on latency, so CPU for each operation looks worse at low rates than it need be.

## What went wrong

The short pace was at first applied to relays too, which defeated them: 120 servers received 2.29 packets
for each operation. While there is a crowd, every server now keeps to its pace however idle it is, and
relays' links have a gap of their own ([carriers.md](carriers.md)).

Sockets ask for CUBIC where the system's default is BBR, which paces packets itself and now and then allows
only four in flight. That was done on reasoning, and its effect was not measured apart.

## Commits

The first row is as in the tag `first-version`, and the last is a5e324b. The figures were recorded in cf882ea. 4d6210e
kept relays to the usual pace, and d6a6f24 every server in a crowd.
