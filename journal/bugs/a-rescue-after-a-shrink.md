# A rescue after a shrink

**Decision.** If a slice is sealed for a retired group, a rescue asks group 0 for its routes. A later route for those keys shows that the slice was adopted, and the source then yields to the latest epoch.
`roamtree backup-orphans` makes a backup of the replicas in `orphans`, and a rescue that loses keys says so beside its `restore` commands.
A rescue still does not read those folders by itself, so the keys are absent until the operator has restored them.

## The source's older rows

A sound source keeps a sealed slice unless its target testifies to the adoption, because a revived group's epoch may come from an entry that was never committed.
A retired target cannot testify. So if the keys' later owner was revived, the source won, and every write since the move was lost.

| Option | |
|---|---|
| Prefer the later epoch whenever the target is gone | If the target never had the slice, a revived group's stale copy could replace a sound group's rows |
| Let the source ask group 0, as it does at other times | Both are frozen, and group 0 may itself have needed the rescue |
| **The rescue reads the top branch** | The same evidence, after the freeze. It is asked for only when a claim needs it |

If group 0 is revived from a copy older than the move, the route is lost with it, and the source still wins.

The first story passed without the fix: the retiring group gave its keys to a neighbour on its own servers, by mail that no trap sees, so their owner was never revived.

## Orphans

Nine servers drained three. The leavers and group 0's three then went back to disks from before that. The rescue left 48,384 of 60,000 rows.
Its `restore` commands, with a backup of the orphans, brought that to 56,519. The rest were not traced; rows that had moved from the three newer disks to the restored ones have no copy left.

To do this inside the rescue, servers would have to list their orphans, and a frozen group take rows for keys that it does not own yet. That was not built.
