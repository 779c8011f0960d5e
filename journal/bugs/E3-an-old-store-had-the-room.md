# E3: a replica was never replaced, since its old store had the room

**Status: fixed.** An old or quarantined store makes way for its replacement, by the rule of [E2](E2-a-full-server-stayed-full.md).
An offer says whether its receiver has had a vote, and such a copy may use two thirds of the reserve.

**Found by** testers of disks and of storage: after a restart on a disk that was 95% full, and after damage on one at its reserve.

**Cause.** A copy is built beside the store that it replaces. And the empty successor of a damaged replica counted as a newcomer, which may use none of the reserve.

**Why the offer says it.** The receiver would forget at a restart that it had given a copy up, and could then never take it back.

**Cost.** A new field in an offer. A copy could use half the reserve before, which retry records may now take.

**Tests.** `OldCopyOnAFullDisk.MakesWayAndIsReplacedDespiteARestart`, `test_a_damaged_store_is_rebuilt_in_the_room_that_it_had`.
