# Retiring groups

A cluster keeps four groups for each server that is not draining. The surplus give their keys away by ordinary moves, log `Close`, and leave the directory.
No tombstone is kept: a number up to `last_group` that is not listed is retired, and is never used again.
Group 0 answers for a move whose target has gone, from its top branch. No other group has to be up, or to agree.
A replica that missed the retirement is set aside, and not deleted.
[`balance/retirement.h`](../src/balance/retirement.h) has the protocol.

## The problem

Six servers grew to 24 and were drained back. They kept all 96 groups, so each held 48 replicas where it had held 12. When one died, its zone mate stopped at the 68 that its memory allows, and 28 groups stayed at two replicas for good.

## The hard part: a move on its way

A source seals a slice, and may unseal it only after a refusal that the target has logged. If the target has gone, it either adopted the slice and passed it on, or never had it. The source cannot tell which.
Only the last of these options was built.

| Option | Why not |
|---|---|
| Keep an empty group for ever, without replicas that cost much | Somebody must still hold its last outcomes, and repair that copy. The directory grows with every sale |
| A barrier: unlist only when every other group has said that it has no move to this one | One group without a leader stops every drain. And a source that is restored from a disk of the middle of its move would unseal keys that have another owner |
| The target asks each of its sources whether their last move has ended | The same two faults, and a further message |
| Put the target's last outcomes in the directory | It is sent whole to every client, and they could never be dropped |
| **Ask group 0** | A source drops a branch only after its route is recorded. So an empty target has had later routes recorded for all that it ever adopted, in the log that also unlists it. One applied state of group 0, however stale, gives the answer |

If only some of the slice's keys have later routes, or one leads to the source itself, the source has gone back in time, and stops as it does for any forgotten move.
The price is that such a slice stays sealed while group 0 has no leader.

## All else that may name a retired group

| What | Rule |
|---|---|
| A route, in a client, a server or a relay | The walker backs up to the top branch, with no retry. The closed home corrects most routes itself, in the 5 s before it is unlisted |
| A client of 0.4.0 to 0.6.0 | It refuses its own attempt, and doubts the route at the sixth refusal. The call is late, once for each leaf of the top branch |
| A mirror's check | It fails, and the read is shipped |
| Intents, decisions, retry records and sessions | They are found by key and move with their keys, so a group with no branch has none that anybody can ask for |
| A mark | It arms the groups that the directory lists. One that is taken just as a group goes is void |
| A reader of the stream | A closed group is not reported as such while it has subscriptions. Its empty replicas move off a draining server meanwhile |
| The history check | It loses the retired group's word on the moves that it received. The keys' next owner still shows a later epoch, unless that is the restored source itself; no key then has two owners |
| A rescue | Group 1 takes the keys that nobody claims, so it never retires. Nothing is unlisted while group 0 or the group is frozen, or on the word of a leader from an earlier era. `rescue` and `verify` stop waiting for a group that goes meanwhile |
| Old disks that bring the group back | It is cold, and fails its history check |
| Disks of different ages, with group 0 among the newer | The retired group's old replicas may be the only copy of their keys. So a replica is deleted only if it shows that the group had no keys left, and otherwise goes to `orphans` |
| A restored group 0 | Its directory and its routes go back together, so it gives no wrong answer. It lists a group that has no replicas, which takes a rescue. If it uses a number again, the new group's first move to an old partner looks forgotten, and stops it. Neither case has been run |

## Draining

The planner retires first the groups that have the most draining members, and does not move the replicas of a group that is getting emptier. So 18 servers that are drained together cause no copy of a replica at all.
A group that has got no emptier for 35 s is moved like any other, so that a drain never depends on it.
A drain is tried on a copy of the directory: with the surplus retired, the server's replicas placed, and the fullest server of its zone lost. It is refused if shares, memory or disks do not allow that.

## Figures

Real processes on one busy machine: 500,000 wide keys, `onsale` at 10,000 a second, and three rounds of 6 to 24 to 6 servers. A twin that never grew ran beside it. Sizes are MiB, summed over the six.

| | Groups | Replica sets | Memory | Disk | Errors | Late seconds of 285 | Slowest call |
|---|---|---|---|---|---|---|---|
| Before, after 60 s of load | 25 | 2 | 987 | 1,017 | | | |
| After | 25 | 2 | 1,311 | 1,069 | 0 | 42 | 1,043 ms |
| The twin, before | 25 | 2 | 1,033 | 1,033 | | | |
| The twin, after | 25 | 2 | 1,227 | 1,259 | 0 | 33 | 108 ms |

Memory ends a third above where it began, and 7% above the twin's, whose caches and logs filled too. With a fifth of the data it was 24% above the twin's. A server with the default memory never returns freed pages, so these are peaks; the test uses 256 MiB. The three drains took 23, 9 and 9 s. The machine's own noise hides whether under 5% of the seconds would be late.

## What went wrong

- The first rule for deleting a replica looked only at its state. After a restart with no leader the state is the last checkpoint, and the adoption of all its keys was still in its log. A story with old disks caught that.
- Seed 105 of `grow-and-shrink` never retired one group. A home that followed an order, and found a node missing, looked again 150 ms later, when a small cache had dropped the node again. That had always been so, and had only left data uneven.
- At 150,000 calls a second a drain stood still for 15 to 30 s. Every staying group was in an order to fill one that was now retiring. That one declined, and its own writes looked like progress, so the order did not lapse.
- Reusing the count of staying groups gave every new cluster one group too many, since group 0 is added last.

## Not done

A group remembers its last move with each partner, retired or not, since that is what refuses a very late offer. That is some 60 bytes for each. Group numbers run out after a million, and the cluster then makes no new groups.
