# F30: a rescue after a rebuilt identity dropped the newest groups

**Status: fixed, with the rest of [F14](F14-an-old-group-0-and-a-lost-identity.md).** The log holds a third copy of the whole identity, which is appended before the server acts on it.
One rule judges whatever a server finds on its own disk: it must explain every replica there, by its cluster, its group's number and its era (`Host::is_explained_by`).

**Found by** a tester of founding and members, in the first fix of F14. A cluster that was held at feature level 6 grew. Before group 0's next checkpoint, all servers but one were lost, and both identity files of that one were damaged.
`rescue` called a third of its keys `LOST`. At level 7 it refilled them from `orphans`.

**Cause.** The server took the directory of group 0's checkpoint, though the disk had stores of later groups. The rescue plans by that directory, and so revived none of them.

| Option | |
|---|---|
| The latest directory in group 0's log | It may never have been committed, has no lineage, and most servers have no such log |
| A third file | Whatever damages `identity*` would take it too |
| **A record in the shared log** | As new as anything else in the log. Older programs take it for that of a deleted replica, so it needs no feature level |

Group 0's checkpoint stays as the last resort, under the same rule, for a log that an older release wrote. If it is too old the server waits for a peer, and erases nothing.

**Cost.** A record of the directory's size at each start, each save and each turnover of the log.

**Tests.** `YoungGroup.IsRescuedThoughTheIdentityIsDamaged`, `DamagedIdentity.*`, `DamagedIdentities.*`, `Log.AKeptRecordOutlivesEveryRelease`.
With no copy in the log, `DamagedIdentity.IsRestoredFromACheckpointIfTheLogHasNoCopy` fails without the last resort, and `YoungGroup.IsKeptWhileTheOnlyCopyOfTheIdentityIsAnOlderCheckpoint` without the rule.
`InitIsRefusedOverADiskThatWasAClusters` now clears the log too, since the disk would otherwise know its cluster.
