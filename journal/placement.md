# Where replicas and data go

**The problem.** Servers should hold equally much, replicas must fail apart, and a lost server of 1.5 GB must be
replaced within five minutes. And a server's cost is mostly packets: each distinct peer is one more packet a turn.

The figures here come from `planner_test.cc`, where the real planner drives a model of the servers. They count decisions, and
say nothing of what a copy costs real traffic.

## Teams of three

| Layout, 4 groups led by each server | Peers a server | Sources for a repair |
|---|---|---|
| Members drawn at random | up to 24 | up to 12 |
| A ring: each leads with the next two | 4 | up to 4 |
| **Teams: three servers share all their 12 groups** | 2 | 2 |

In a team, the packet that carries one server's entries also carries its acknowledgements of the other's. The price is that a
failure falls on two servers, which lead half as much again and send all the copies. That is still in time: with 120 servers, 30 s of
patience, two copies at once from each source and 31 s a copy (125 MB at 4 MB/s), the model has three replicas again after 156 s.

There is no special code for teams. A host is chosen by how far it would pass its share, then by how many groups it already
shares with the other members; a new cluster is grown from nothing by the rules that later add a server. That gives teams whenever
the count divides by three and the machines allow, and at every size from 3 to 50 exactly 12 replicas a server, 3 to 5 leads, and at most 6 peers.

A repair goes to the emptiest servers, one copy each, so it scatters the team. A server that takes its share takes the replicas
whose holders are most loosely tied to the other members, and a new member inherits the old one's place as leader. So a server that
returns gets exactly its old groups back: 12 copies out, 12 back, and two peers each again.

## No stampede

- Silence is counted from when this planner began to listen, and again after any gap in its own running.
- A server is not lost while some leader reports that it keeps up.
- If over a third of the servers are silent, the patience is ten times as long.
- A group without a leader is not touched, and a server receives one copy and sends two at a time.
- A zone that is dark still counts as a zone. Replicas double up in another only once its servers are drained.

While a replica moves between two servers of one machine or zone, the group briefly has four members, two of them there.

## Evening out data

Servers hold equally many groups, give or take one, so it is enough to keep groups within 8% of the mean, plus 32 pages. The heaviest
group gives to the lightest, never more than half their difference, so the orders end. Reports lag behind moves, so a group is in one order
at a time and must report again before the next. With 150,000 pages in one group of 48, and reports 0, 1 or 3 periods late, the model
moved 146,875 pages each time, which is the least that evens them exactly, and then nothing more.

## What went wrong

Machines and zones were first two separate constraints. A test that tried every way of naming zones on five servers found namings, with one machine
in two zones, for which the greedy choice ran into a corner and `init` would have crashed. Now a machine is in one zone, and each server
has a single failure domain: its zone if there are three, or else its machine.

## Not done

Each plan indexes the directory afresh, on the loop of group 0's leader: a median of 0.06 ms for 12 servers, 0.8 ms for 120 and 5.3 ms
for 1,000, once a report period (0.2, 0.24 and 2 s). Each change sends the whole directory, 18 kB for 120 servers and 149 kB for 1,000,
to every server. Sending differences would be the next step.

Later entries add [retiring groups](retiring-groups.md), [five replicas and gathering teams again](few-replica-sets.md), [unequal disks](data-goes-where-there-is-room.md) and [zones that return](a-zone-returns.md).

## Commits

d0051d2 built it. 8239ca4 added the model and put a machine in one zone, and the figures were recorded in f445445 and
ca0083c. The first table is arithmetic: only teams were built.
