# Five replicas, and keeping replica sets few

No machine has two members of a group, and no zone a majority. That one rule gives 1-1-1 for three replicas and 2-2-1 for five.
A group gains or loses both its further members in one step of the directory.
Whatever has scattered the replica sets, swaps gather them again: the set with the most groups gains one from lesser sets, until its servers have no others.
That waits until nothing else has had to move for 30 s.

## The problem

[Teams](placement.md) came only from the order in which a cluster was grown. Draining 12 of 30 servers left 38 sets where a new cluster has 6, and far more pairs of servers whose failure stops some keys. Going from three replicas to five must break up the teams of three in any case.

## Options

| Option | Result |
|---|---|
| Compute the layout of a new cluster, and move to it | Not built. It ignores where replicas are, so one new server could move all of them |
| Swap whenever that raises the sum of the squared ties between servers | Not built. On paper it stops at a ring: with three servers in each zone and six groups on each edge, every single swap lowers the sum |
| Enlarge the largest set, from groups that share a member with it | Teams for three replicas. For five it stuck at 13 sets on 30 servers, and 63 on 120: a 1-2-2 group cannot become 2-2-1 unless its partner can go the other way |
| **The same, and else from any group that lies in the zones as the set does** | Teams for both, for a fifth more copies |

A swap keeps every server's count, so it never fights the evening out of replicas. The planner remembers nothing: each round ranks the sets afresh, and a chain of swaps is begun only if all of it is allowed.

The first plan was to add one member at a time. But four voters lie 2-1-1, and do not survive the zone of two. So both newcomers are copied first, and the leader gives them their votes one just after the other.

## Figures

From the planner's model, in three zones, with 2 s for a copy.

| Change | Sets afterwards | Copies | The least that would do, with any sets |
|---|---|---|---|
| 30 servers drained to 18, one at a time | 38, and then 6 | 156, and then 82 | |
| 15 servers, from three replicas to five | 3 | 268 | 120 |
| And back | 5 | 84 | 0 |
| 30 servers, from three to five | 6 | 587 | 240 |
| And back | 10 | 194 | 0 |

So teams cost over twice the copies on the way to five. Choosing the teams first, and only then the newcomers, would save perhaps a third of them. It was not built, since a cluster makes that change once.
