# J7: empty disks founded later groups again, and overwrote the right ones

**Status: fixed.** A disk may found a group only if it is known to have been there before that group could hold rows.
A founder's disk was. So was one whose directory a serving planner has confirmed, for the groups above 1.
`ReplicaReconciler::may_found` is the whole rule, at every feature level.

**Found by** a tester who checked the promises, in the fix of [J5](J5-empty-disks-founded-the-tree-again.md). One of four servers died early in `init`, and keys spread over the other three. All then started, those three without their volumes. The groups above 1 were founded again, and overwrote each right disk as it returned.

**Cause.** A group gets no keys until the directory calls it founded, but the empty servers had taken the dead one's directory, which was from before that.

**Cost.** A new server's groups start only after its first answer from the planner.

**Test.** `FoundersOfLevel.EmptyDisksDoNotFoundTheTreeAgainWithOneThatMissedTheFirstElection` now demands that no group at all serves.
