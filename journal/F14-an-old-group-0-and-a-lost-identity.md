# F14: an old group 0 used numbers again, and a damaged identity hid the last server's data

**Status: the first is fixed, and the second in part.**
From level 7, a planner that hears of a later directory with other groups logs that group 0 went back, takes that directory, and plans nothing until a rescue.
A server with no identity and no peer takes the directory from its own checkpoint of group 0.

**Found by** reading, in [retiring-groups](retiring-groups.md) and [L17](L17-one-bit-in-the-identity.md).

## Group 0

**Cause.** Only data groups checked whether they had gone back. The planner carried on from the old directory, and so made groups under numbers that had been used.

**Why not just skip numbers.** A group that is unlisted and below `last_group` counts as retired, so group 0 would then judge moves to live groups by its old routes. Only a rescue writes those anew.

**Cost.** A start from snapshots, of which group 0's are from before groups came or went, now needs a rescue. If every server that knows better is down, nothing shows it, as in [F10](F10-disks-of-different-ages-and-unnamed-stores.md).

**Test.** `OldGroup0.StopsUntilARescueAndUsesNoNumberAgain`, after growth and after a shrink.

## The identity

**Cause.** A directory came only from that file or from a peer. `Gossip::rebuild_identity` now waits 10 s for peers, and then uses the checkpoint, if the log names this server and that cluster. It uses no later entry, which may never have been committed.

**What is left.** A server that has no checkpoint of group 0 has no other directory. And the IDs of rescues are only in the identity, so one that has been through a rescue could not prove its lineage, and peers that returned would halt for a fork. Both wait, and erase nothing. A third copy of the identity, in the log, would serve both, and was not built.

**Tests.** `DamagedIdentity.OfTheLastServerIsRebuiltFromItsReplicaOfGroup0`, and `DamagedIdentity.KnownIssueIsRebuiltAfterARescueToo`, which is expected to fail.
