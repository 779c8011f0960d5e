# A thousand servers

**The question.** Does any server's work grow with the cluster? `roamtree-scale` (now `tools/sim/background.h`) runs the real servers and clients in the
simulator, with default settings and the same share for each server at every size: four groups with one branch each, and four
clients making ten calls a second on uniform keys. It counts every message that a server sends or receives. It does not count CPU.
Seed 1; [all the output](../docs/results/thousand-servers.txt). No call failed at any size, through the loss of a server.

## What stays flat

Messages a second in the steady state, sent and received: the mean server / the busiest.

| Servers | 30 | 100 | 300 | 1,000 |
|---|---|---|---|---|
| Replication, mostly heartbeats | 587 / 649 | 582 / 639 | 582 / 651 | 582 / 650 |
| Greetings | 4.0 / 5.5 | 4.0 / 7.0 | 4.0 / 7.5 | 4.0 / 7.5 |
| Clients' questions about the directory | 7.1 / 10.5 | 7.2 / 11.5 | 7.2 / 14.0 | 7.2 / 14.0 |
| Reports, and the planner's answers | 19 / 290 | 20 / 990 | 6 / 897 | 2 / 999 |
| Visits to group 0's home | 0 / 0 | 0 / 0 | 0 / 0 | 0.0 / 5.5 |

The planner's server grows up to 100 servers and then stops, at 180 kB/s, because the report period stretches. The price is
older news: 2 s at 1,000 servers.

## What grew, and was cut: cold clients at the root

A client asked any server for a node of the top branch, and a server with no fresh copy asked group 0's home. With many servers,
hardly two clients chose the same one for the same node, so the copies spared the home almost nothing. Now all clients choose
from the same 16 servers for a node, by a hash of its low key. The root itself is still asked of any server.

The busiest server, over the 4 s in which all clients start:

| Servers | 100 | 1,000 |
|---|---|---|
| Visits to the home a second, before | 75 | 7,034 |
| after | 33 | 486 |
| Answers and operations, kB/s, before | 118 | 8,870 |
| after | 49 | 474 |

That was the square of the cluster's size, and is now about its size. A tree of servers handing copies down would make it flat, at
the cost of a hop and of older copies for each level; at 486 messages a second it is not worth that yet.

## What still grows

- **The directory is sent whole.** One change costs a server its own copy, one passed on, and one for each of its four clients.
  Over the 20 s in which a lost server's groups were given new members, the mean server carried 5, 18, 64 and 189 kB/s of it at
  the four sizes (the busiest 10, 40, 165 and 426). A cold start is much the same. The *rate* has a bound, since changes come at
  most once a report period, which stretches as the directory grows; but a larger cluster is more often in that state.
  Sending differences needs a history of versions on every server, and was left.
- **Greetings after a change** go to a logarithmic number of neighbours: 9 to 15 a second.

## Real processes

One run of each size, on one busy machine, with the disks in memory and one client making 500 calls a second. A zone was killed, and started again about 15 s later, so nothing was repaired.
Every cluster served again within 2 s of the kill, and was healthy within 2 s of the last restart. Pairs are the median server / the largest.

| Servers | 30 | 120 | 500 |
|---|---|---|---|
| TCP segments a second, for each server | 172 | 133 | 132 |
| CPU, in per cent | 1 / 8 | 1 / 9 | 1 / 12 |
| Sockets | 21 / 34 | 36 / 126 | 58 / 510 |
| Memory, in MiB | 8 / 19 | 9 / 26 | 11 / 48 |
| The stored directory, in kB | 5 | 21 | 86 |

Two things grow with the cluster, and not with its square root: the directory, and the sockets of the busiest server, presumably the one to which all the others report.

## What would break first

By reasoning, not measured.

1. **Connections and packets.** A client with uniform keys ends up with a link to every server, and so does any busy client, as it
   asks a random server about the directory each second. That is 4,000 sockets a server here. Worse, a server's speed comes from many
   operations sharing a packet, and at a fixed rate for each client, what one has for any one server falls with the cluster's size.
   The cure is fewer, larger clients, or relays.
2. **Repair.** It advances a step each report period: four changes in those 20 s at 1,000 servers, against six at 300. At 10,000
   the period is 20 s, while failures come ten times as often. Advice on where to put hot keys is as old.
3. **The directory**, 1.5 MB at 10,000 servers, parsed by every client and synced by every server at each change. If clients are
   given only three addresses, a cold start takes all their first copies from those three.
4. **The top branch.** There is one branch a group here. Two billion keys for each 120 servers would make ten or more times as many
   routes, all of which a cold client with uniform keys fetches, and it keeps at most 100,000.

## Commits

The experiment is 9b5bf6b, and the cure for the root 4f89890. The figures were recorded in 25a77af.

## Idle links

One load took 300 servers from 88 descriptors each to 370, and they stayed. In a cluster of over 200 servers, a server now closes the links that it has dialled once they have been idle for a minute.
Smaller clusters keep theirs, since a surge deals ranges to dozens of servers at once, and would wait for their handshakes.

A closed link is otherwise a sign that a server has died, which brings suspicion and takeovers. So the other end ignores the end of a link that had been silent for half a minute.
A farewell message would be more exact, but earlier releases would not know it. This has unit tests, and was not measured on 300 servers again.
