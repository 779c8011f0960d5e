# J7: empty disks founded later groups again, and overwrote the right ones

**Status: fixed for every group that holds keys.** A disk may found a group only if it is known to have been there before that group could hold rows.
A founder's disk was. So was one whose directory a serving planner has confirmed, for the groups above 1.
`ReplicaReconciler::may_found` is the whole rule, at every feature level.

**Found by** a tester who checked the promises, in the fix of [J5](J5-empty-disks-founded-the-tree-again.md). One of four servers died early in `init`, and keys spread over the other three. All then started, those three without their volumes. The groups above 1 were founded again, and overwrote each right disk as it returned.

**Cause.** A group gets no keys until the directory calls it founded, but the empty servers had taken the dead one's directory, which was from before that.

**Cost.** A new server's groups start only after its first answer from the planner.

**Test.** `FoundersOfLevel.EmptyDisksDoNotFoundTheTreeAgainWithOneThatMissedTheFirstElection` now demands that no group at all serves.

## A group with a leader but no keys

After that fix the tester's case lost no row, but `verify` said that two replicas differed. Their group had elected a leader without the dead server, so the directory rightly did not call it founded.
The empty disks founded it again, and logged other entries under the same terms and indexes as the volumes that then returned.

From level 7 the planner notes `was_led` for such a group, and no disk founds it again (`Founders.AGroupThatHasHadALeaderIsNotFoundedAgain`).

**What is left.** That note comes a report and a plan after the election, and never below level 7. The same test expects a failure if the disks go missing in between.
To let only a disk that is older than the group found it would close that. It was not built, since a new server cannot yet prove that after a restart.
