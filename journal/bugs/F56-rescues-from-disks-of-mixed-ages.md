# F56: older rows and repeated retries after a rescue from disks of mixed ages

**Decision.** No promise is broken, and no code has changed. Every retry that took effect again was in a group that had no current disk and was not revived.
Older rows had three causes, each outside the promises. [The guide](../../docs/disasters.md#a-majority) now says that `rescue` does not compare a revived group's rows with orphans.

A tester of rescues copied all disks seven times while a cluster grew and shrank, started each server on a copy of any age or on an empty disk, and ran `rescue`.
In 15 rounds a retry took effect, and in two the cluster kept older rows than a started disk had in its log.
The same script was run for 74 more rounds, with those rounds' ages among them. It now recorded each key's group at each age, which disks had that group, and which groups were revived.

## Retries

They took effect in 26 rounds, in 101 groups in all. **None of those groups was revived, and none had a current disk.** Each had elected a leader from old disks alone, and so had lost the first write together with its record.
That is the [condition](../../docs/failures.md#lost-disks) that at most one of a group's disks goes back unnoticed. A group that knows that it is behind bars such request IDs ([F9](F9-a-rescue-without-evidence.md)), and no retry ran again in one.

## Older rows, in seven rounds

1. **A revived group's old copy still held the keys** (four rounds, two with the ages and keys of the tester's first). They had since moved to a group that was retired or had passed them on, and an orphan of that group had newer rows.
   Orphans are read only for keys that no group holds. No promise holds for a revived group's keys, and the command warns that they may go back. Stamps could tell that the orphan is newer, but a refill can only add keys that nobody holds.
2. **The move had ended on that disk before it was copied** (two rounds, and some keys of a third). The rows were still in its log, before the seal and the end of the move, which is where the checker found them. The replica no longer held them, so nothing kept them when it installed a snapshot.
   A first guess was that the guard of last copies had missed a move. The decoded log ruled that out. The command named those keys `LOST` or `STALE`. The tester's second round looks the same, but its disks were not kept.
3. **All of a group's disks were old** (one round, three groups), and it elected a leader without the newest, against the same condition. One such replica went to `orphans`, as [documented](../../docs/failures.md#old-disks). The log of its server shows no deletion or snapshot of the other two.
