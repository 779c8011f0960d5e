# Few links, chosen in one place

The planner [chooses the topology](../src/balance/topology.h) and writes it in the directory: the relays, one gap for all links, and whether leaders are gathered.
Clients go direct until there are 72 busy ones and their packets are dear. Then about √clients servers become relays, and each client sends its calls through one.
The planner evens the clients out. A client whose relay falls silent uses [a second](../src/routing/relays.h), and repeats the calls that were out, within a tenth of its traffic.
This replaced [each client's auction](replaced/relays-by-price.md), whose last commit is 44c0591.
With 400 clients and 120 servers, packets no longer grow with the rate: 435,000 a second at 1.5M operations, and 480,000 at 3M.

## The problem

Under the auction each client relayed only to its hot homes, for a few seconds at a time. The cold tenth of the traffic travelled one operation to a packet, on up to 48,000 links.
At 1.5M operations a second the cluster sent 1.1 to 1.4 million packets. With seven clients the auction also switched on where it only added a hop.

## The options

| For | Option | |
|---|---|---|
| Even shares | A hash | 400 clients over 20 relays give the busiest about 1.5 times the mean |
| | A hash with a bound on each relay | Clients hop from one full relay to the next, with a handshake each, and for ever if the bound is too low. Not built |
| | **A random draw, and then transfers in the planner's advice** | 100 clients over 4 relays were 25 each within seconds. Without a planner it is the hash |
| Counting clients | Links heard in the last 2 s | Built first. Commands that come and go, beside one busy client, would have made a crowd |
| | **Weighed by their packets** | (Σp)² / Σp² |
| Going back | When packets are cheap again | Relays make them cheap, so it would flap. Not built |
| | **When clients or operations have been few for 10 to 20 s** | Relays change neither. The price is that a crowd stays relayed at rates where direct would be 5 ms quicker |
| A stalled relay | A timer for each call | Every call would pay for it. Not built |
| | **One timer for the link:** 5 ms and twice its longest recent silence | A busy client hears its relay once in each gap |
| A retry | Always direct, as before | One election would have 400 clients shake hands with three servers at once |
| | **The other relay first;** direct after two timeouts, six refusals, or eighteen refusals for overload | |
| A relay's own routes | Let any newer route overrule the client | After a rescue a newer route can be wrong for good. Not built |
| | **Only the corrections of the last 250 ms** | Its gain was not measured by itself |

## Where relays begin to win

One quiet machine of 32 cores, 12 servers, a round trip of 2 ms, `onsale` under `route`. Single runs of 2 or 3 s, so trust the medians. Each cell is a lookup's p50 and the worse p99 of lookups and writes, in ms.

| Clients, rate | Direct | Direct, leaders gathered | 4 relays, gap of 1 ms | 4 relays, 2 ms |
|---|---|---|---|---|
| 200, 30,000 | 2.5, 6.3 | | 7.8, 10 | |
| 200, 100,000 | 3.5, 9.5 | 3.5, 9.5 | 8.5, 12 | |
| 200, 250,000 | 6.0, 22 | 6.7, 29 | 9.3, 13 | |
| 200, 500,000 | 19, 447 | 15, 122 | 15, 31 | 13, 19 |
| 50, 500,000 | 4.6, 12 | 4.4, 11 | 10, 14 | |
| 50, 1.5M | 8.6, 300 | 6.5, 34 | 23, 2,000 | |

- At 500,000 a call cost a client 37 µs direct and 20 to 23 relayed. A gap without relays gained nothing: a median of 18 ms at either 1 or 3 ms.
- The first guess, 48 clients and 4,000 packets a second at one server, was ten times too eager for this machine. The limit is now on the busiest server's packets times the number of servers, or on delay outside the process. That missed servers which were too full to take so many packets, so being 85% busy counts too.
  On 15 shared cores, 200 new clients at 300,000 then had relays within their first second, and later a gap of 1.5 ms and a median of 12.4 ms.
- **Beyond capacity, relays did worse.** Offered 1.5M by 200 clients, direct served all of it with a p99 of 0.9 s, and relayed served 1.2 to 1.5M with calls that timed out. In a smaller repeat the refusals all came from the hot homes, and none from the relays.
- Gathering alone helped 50 clients at 1.5M. The planner does not yet choose that by itself.

## Stalls

A server is paused for 100 ms in every second. These are reads' p99s in ms, over 3 to 8 s.

| | Calm | Paused |
|---|---|---|
| 24 servers, 200 clients, 400,000; any server; direct | 348 | 79 |
| The same, relayed | 20 | 63 |
| 12 servers, 80 clients, 150,000; always one of the 4 relays | 18 | 30 |
| The same; always a server that only follows | 18 | 19 |

Direct was beyond its capacity, so its two figures are noise. A relay's stall costs its clients one wait, and 0.4% of calls were repeated. The aim of 1.5 times the calm p99 is missed.
The likely reason is that nothing goes round a paused *home*, and gathering gives each home three times the calls; that was not measured apart.

## On 100 machines

TLS, three zones, `route`, at e3947dc. With 20 relays and a gap of 5 ms, 1.5M had a p50 of 22 ms and a p99 of 44, 3M had 27 and 89, and 4.5M had 32 and 173.

Two guesses were wrong. After a smaller run, relays were given company once they were 45% busy. The planner then chose 25 to 30, with gaps of 2.5 to 3.5 ms, which sent up to 690,000 packets a second and had a p99 of 49 at 1.5M.
Much of a relay's time goes on its links to the homes, which more relays only multiply. And the gap counted only what a packet costs inside the process, which is half of its cost there.
Doubling that cost gave 5 ms there, and left to itself the cluster then carried 3M with a p50 of 25 and a p99 of 62, where the bare network had 20 and 57. But it raised the median of 200 clients on one machine from 13 ms to 18.
So the gap is now the longer of two: one that keeps all links to 480,000 packets a second, and one that leaves a relay 30% of its time. That total is fitted to these two kinds of cluster, and no other.
At 6M, 25 relays were 90% busy, so they now grow by half, within three seconds, once they are 85% busy. Neither of these last two changes has run on many machines.

Some machine there always loses a core or two to its host, so reports now carry [that share](../src/control/stolen_time.h), and relays leave such a machine.
