# Relays by price

**Replaced by [a topology that the planner chooses](../topology.md).** The code described here is that of 44c0591.

A client goes through a relay when a home's packets are worth a longer [gap](batching.md) than the detour takes, and some other server's time [costs](../signal.md) under half as much.
It tries going direct again after about four seconds. All clients rank the servers alike and fill the first that have time to spare, so the number of relays follows the load.
They leave a dear relay within a few rounds of 40 ms, and drift back over seconds. Every policy does this.
[The rule](../../src/routing/relays.h) replaced [a home's request](relays.md) at 128 callers and 15,000 packets a second, and a pool of a seventh of the servers.
A hundred clients now get relays, which was most of what they lacked.

## The options

| For | Option | |
|---|---|---|
| Who chooses | The planner names relays | It hears four times a second, and a step must be absorbed in one of those. Not built |
| | **Each client, from the signals that it hears** | Nothing to fail over. A server that it has not heard is taken to be idle |
| Staying | Compare prices at every operation | Relaying makes the home look cheap, so it would stay at the point of indifference, with no room for a step. Not built |
| | **A spell of a few seconds, renewed at a quarter of the toll** | |
| Which homes | Only those with twice their share of the client's operations | Built first. On the simulated fleet, homes with 2% of the operations stayed 80% busy, over half of it packets, and calls timed out after a cold start |
| | **Any whose toll is high; and then all that have twice their share** | The second half turns an opening to the relays before its home can answer |

## Measured

Simulated, one run each, with the one plan and before mirrors; the old control is that of efa073e. Latencies are lookup / write.

| | Control | p50 ms | Relayed | Packets in, an operation | Fullest client machine |
|---|---|---|---|---|---|
| `onsale` at 700,000; 30 servers, 100 clients | Old | 19 / 25 | none | 0.63 | 97% |
| | New, with only homes of twice their share | 13 / 20 | 61% | 0.29 | 64% |
| `uniform` at 700,000 on the fleet | Old | 3.4 / 7.6 | none | 1.28 | 57% |
| | New | 3.4 / 7.6 | 2% | 1.25 | 55% |

**Cold traffic stays direct,** by the same prices: a cold home's toll is under a millisecond. On paper, 150,000 cold operations a second over 17 relays and 120 homes are one in 14 ms
on each link, so they would still travel alone, and twice.

## Where there is no time to be had

The first rule (ffc991a) compared prices of the moment. On one real machine that other jobs had left short of cores, some server was always cheap for a moment, so
every home was relayed to, through servers that were as starved as it was. `onsale` at 400,000 from 20 clients on 12 servers, in pairs of 4 s runs a few seconds apart; the other of each pair
had mirrors and the one plan, and the old control of callers. The machine was too noisy for more than large ratios. Lookups' p50 / p99, in ms:

| | New | Old |
|---|---|---|
| Prices of the moment | 217 / 1,484 | 17 / 593 |
| A relay that is dear takes only hot homes' operations, and is given up if it is congested | 150 / 1,646, with errors | 21 / 323 |
| A price counts as fallen only once it has stayed low, and a relay at over 40 is no help | 49 / 386 | 13 / 168 |
| **And gaps of at most 5 ms, not 10** | 16 / 57 | 23 / 1,598 |

A home that is saturated by work has so high a price that any toll is high. Twelve clients under `route` then relayed to no purpose, and an opening's lookups had a p99 of 63 ms
(`Plan.AHomeThatIsAsked...`). Packets must now take a quarter of the home's busy time, and that p99 was 30.

## What is left

`drop` at 1.5M on the simulated fleet has no error, but its slowest call took 584 ms, against 577 under the old control, and the next second had a p99 of 50 / 69 against 30 / 39. That was not traced to relays, mirrors or moves.
