# Relays, and how many homes

Whether to use a relay, and which, now follows [from prices](relays-by-price.md).

## The problem

At the peak, each of 400 clients has under four operations a millisecond, for a dozen or more hot homes.
Nearly every operation is then a packet each way. On the fleet of [the figures of 0.2.0](../measurements/figures-of-0.2.0-on-a-fleet.md), a
program with that shape of traffic and no tree behind it has a p99 of 146 ms going direct, and 19 ms through
24 relays to 16 homes. The machines' packets go through a tunnel in user space, which takes more processor
time than roamtree does.

## What was built

A home that many callers reach in thin packets says so in its replies, and for the next 150 ms an `adaptive`
client ships that group's operations to its relay. The relay sends one packet to each home in a turn, and the
replies come back through it. A retry goes direct. That is a5e324b.

**A relay only forwards.** The design had it walk, with its own cache. But a relay keeps no timers, so it
would never notice that a home had died; the caller names the home instead. (It has since learned to [answer the hottest reads](../shared-reads.md), still without timers.)

**Relays are not appointed.** Every client picks among the same fifth of the servers, by their IDs, one to a
machine, and looks wider only while its own says that it is busy. So there is nothing to fail over.

## Do they earn their place?

On 50 machines (60 servers, 200 clients, 1.5M operations a second, 2.5 ms pace), one 15 s run each:

| | Servers' packets in, for each operation | Lookup p50 / p99 | Write p50 / p99 | Errors |
|---|---|---|---|---|
| Direct | 0.84 | 13.6 / 118 ms | 24.6 / 130 ms | 71 |
| Through relays | 0.50 | 18.2 / 38 ms | 28.9 / 52 ms | 0 |

They cost the median two hops, and save the tail. With fewer than 128 callers they are not used, since [with 100 they lost](../fair-rivals.md).

## Six runs at the peak

The full fleet at 1.5M operations a second, one run each, in order. All but the second span an opening.

| | Change | Packets in | Relays | Lookup p50 / p99 | Write p50 / p99 |
|---|---|---|---|---|---|
| 1 | More relays or homes whenever one is 80% busy (4d6210e) | 1.15 | about 40 | 23.6 / 211 | 35.3 / 227 |
| 2 | A 2 ms pace, and lending only at 93% (15 s, no opening) | 0.78 | about 28 | 19.2 / 50 | 28.9 / 71 |
| 3 | One relay and one offered server a machine; 1.5 ms | 1.06 | 60 | 19.5 / 67 | 32.8 / 102 |
| 4 | Grow only when packets are full; gather for 2 ms | 0.95 | 60 | 21.5 / 87 | 37.4 / 123 |
| 5 | Only the relay may say that the relay is busy | 0.69 | 16 | 21.5 / 89 | 31.0 / 103 |
| 6 | Lent slices gather again; staged turns ([one-machine.md](../one-machine.md)) | 0.66 | 25 | 18.2 / 62 | 27.9 / 79 |

Runs 3 to 6 were of working trees on the way to 6416e43, which also keeps hot slices off the relays' machines.

## Wrong guesses

**That a busy relay needs another relay.** A relay's packets are set by the number of homes, and a home's by the
number of relays. Adding either because it was busy made both busier. Now they grow in number only when their
packets are full, which says that the work and not the packets is the trouble.

**That the feedback explained runs 3 and 4.** It was a plain bug. A busy *home* passing back the second half of a
scan marked the reply "busy relay", and one such reply in each tenth of a second was enough to drive every client
to the widest pool. It showed as a load that was suspiciously even: about 22,000 a second on each of 60 machines.

**That a surge's spread would do for afterwards.** An event opens with 45% of the traffic and a backlog, is spread
for that, and then cools to 10% on just as many homes. Run 5 had about 40, most of them a fifth loaded. A lent
slice is now offered to its neighbour, which takes it if it has more work already and time to spare.

## What came next

These runs left the write p99 over the limit. [carriers.md](carriers.md) found why, and changed some of the above: the
first pool is now a seventh of the servers, clients leave a relay that lags, and slices no longer gather on neighbours.
Relaying whole packets unparsed, and sending cold traffic through the relays too, were not tried.

## Every run of that time

At 6416e43 and on the way to it, on a fleet whose floor was 19.3 ms; the summaries are in
[fleet-earlier.jsonl](../../docs/results/fleet-earlier.jsonl). Latencies are for lookups / scans / writes, in ms. The rehearsal was on
10 machines, and the `half` runs on 50. When the busiest machine was lost, the slowest operation took 1.76 s.

| Run | Thousands a second | Seconds | p50 | p99 | Errors | Within the limit |
|---|---|---|---|---|---|---|
| rehearsal | 150 | 35 | 4 / 4 / 8 | 9 / 9 / 13 | 0 | yes |
| half-750k | 750 | 35 | 12 / 12 / 17 | 23 / 23 / 31 | 0 | yes |
| half-1500k | 1,500 | 35 | 14 / 14 / 26 | 44 / 46 / 59 | 0 | no |
| half-pace2.5 | 1,500 | 15 | 16 / 17 / 30 | 36 / 36 / 51 | 0 | no |
| half-pace2.5-lend85 | 1,500 | 15 | 18 / 18 / 29 | 38 / 39 / 52 | 0 | no |
| half-pace2.5-lend85-direct | 1,501 | 15 | 14 / 14 / 25 | 118 / 119 / 130 | 71 | no |
| tuning-1 | 1,500 | 35 | 24 / 24 / 35 | 211 / 211 / 227 | 49,654 | no |
| tuning-2 | 1,500 | 15 | 19 / 19 / 29 | 50 / 51 / 71 | 0 | no |
| tuning-3 | 1,500 | 35 | 19 / 20 / 33 | 67 / 82 / 102 | 0 | no |
| tuning-4 | 1,500 | 35 | 22 / 22 / 37 | 87 / 99 / 123 | 0 | no |
| tuning-5 | 1,500 | 35 | 22 / 22 / 31 | 89 / 90 / 103 | 0 | no |
| tuning-6 | 1,500 | 45 | 18 / 18 / 28 | 62 / 63 / 79 | 0 | no |
| ten-minutes | 1,500 | 600 | 15 / 15 / 23 | 48 / 51 / 61 | 54,888 | no |
| onsale-1M | 1,000 | 65 | 13 / 13 / 20 | 29 / 29 / 40 | 0 | no |
| onsale-3M | 3,000 | 12 | 31 / 32 / 49 | 664 / 672 / 696 | 227,198 | no |
| machine-lost | 1,500 | 59 | 14 / 15 / 21 | 49 / 50 / 60 | 0 | no |
| route | 1,000 | 12 | 13 / 13 / 24 | 68 / 70 / 91 | 0 | no |
| repeat | 1,000 | 12 | 11 / 11 / 20 | 48 / 49 / 73 | 0 | no |
| hotkey | 1,500 | 12 | 14 / 17 | 26 / 34 | 0 | no |
| uniform | 500 | 12 | 5 / 5 / 9 | 12 / 12 / 18 | 0 | yes |
| append | 100 | 12 | 9 / 9 / 14 | 14 / 14 / 20 | 0 | yes |
