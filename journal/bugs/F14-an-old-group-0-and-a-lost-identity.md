# F14: an old group 0 used numbers again, and a damaged identity hid the last server's data

**Status: both are fixed.**
From level 7, a planner that hears of a later directory with other groups logs that group 0 went back, takes that directory, and plans nothing until a rescue.
A server with no identity takes the copy in its log.

**Found by** reading, in [retiring-groups](../retiring-groups.md) and [L17](L17-one-bit-in-the-identity.md).

## Group 0

**Cause.** Only data groups checked whether they had gone back. The planner carried on from the old directory, and so made groups under numbers that had been used.

**Why not just skip numbers.** A group that is unlisted and below `last_group` counts as retired, so group 0 would then judge moves to live groups by its old routes. Only a rescue writes those anew.

**Cost.** A start from snapshots, of which group 0's are from before groups came or went, now needs a rescue. If every server that knows better is down, nothing shows it, as in [F10](F10-disks-of-different-ages-and-unnamed-stores.md).

**Test.** `OldGroup0.StopsUntilARescueAndUsesNoNumberAgain`, after growth and after a shrink.

## The identity

**Cause.** A directory came only from that file or from a peer.

**The first fix** took the checkpoint of group 0. That left out a server with no such checkpoint, and one that had been through a rescue, whose ID is only in the identity. It also caused [F30](F30-a-rebuilt-identity-misses-new-groups.md), which tells of the second fix.

**Tests.** `DamagedIdentity.*`, `DamagedIdentities.AreRestoredWithNoReplicaOfGroup0`.
