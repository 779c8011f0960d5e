# Growth under uniform traffic

## The problem

Capacity on `uniform` should grow with the servers, and on the fleet it grew by less ([the figures](figures-of-0.2.0-on-a-fleet.md#growth)). With no hot keys, no client
has two operations for one server at once, so each is a packet each way: 0.98 sent by the clients and 1.14 by the servers, at 450,000 a second.
Packets are what these machines are short of.

## The options

| | |
|---|---|
| **Direct** | One hop. The packets are spread over all machines |
| Every operation through a relay (9f17eb4, removed in 92cf866) | A client sends one packet for each gap. A relay lets each home's packet fill for longer the more homes it serves: 6 ms for 60 |
| Two tiers of relays | Each packet is fuller, but there is a third hop. On paper the packets came to the same, and the two more waits do not fit in 50 ms. Not built |

Half the fleet: 60 servers on 30 machines, 200 clients, a billion keys. One run of 8 s each; latencies are lookup / write.

| Offered | | p50 ms | p99 ms | Packets sent for each operation: clients, servers | CPU µs: clients, servers |
|---|---|---|---|---|---|
| 300,000 | direct | 5 / 10 | 25 / 39 | 0.99, 1.21 | 41, 78 |
| 450,000 | direct | 6 / 12 | 30 / 46 | 0.98, 1.14 | 31, 62 |
| 450,000 | relayed | 18 / 25 | 39 / 48 | 0.15, 0.67 | 22, 61 |
| 700,000 | direct | 11 / 18 | 48 / 61 | 0.95, 1.02 | 26, 49 |
| 700,000 | relayed | 20 / 28 | 52 / 63 | 0.10, 0.49 | 18, 50 |
| 1,000,000 | relayed | 26 / 36 | 119 / 130 | 0.07, 0.37 | 13, 42 |

## The choice

Direct. Relays took away 60 to 70% of the packets, and the servers' CPU and the p99 did not move at all, while the median doubled or tripled.

**So the guess that packets limit growth was wrong,** or at least not the whole of it. The p99 is four or five times the median even at 300,000, where the machines
are mostly idle. That points to the slowest machine of the moment. Hot keys can be kept off such a machine, and uniform ones
cannot; each of 30 machines has 3% of the operations, so any one of them sets the p99. Reading from whichever replica is quickest would be the next design to try. It needs
followers that may answer reads, which they may not today.
