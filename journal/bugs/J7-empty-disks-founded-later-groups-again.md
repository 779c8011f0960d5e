# J7: empty disks founded later groups again, and overwrote the right ones

**Status: fixed.** A disk may found a group only if it is known to have been there before that group could hold rows.
A founder's disk was. So was one whose directory a serving planner has confirmed, for the groups above 1.
`ReplicaReconciler::may_found` is that rule, at every feature level.

**Found by** a tester who checked the promises, in the fix of [J5](J5-empty-disks-founded-the-tree-again.md). One of four servers died early in `init`, and keys spread over the other three. All then started, those three without their volumes. The groups above 1 were founded again, and overwrote each right disk as it returned.

**Cause.** A group gets no keys until the directory calls it founded, but the empty servers had taken the dead one's directory, which was from before that.

**Cost.** A new server's groups start only after its first answer from the planner.

**Test.** `FoundersOfLevel.EmptyDisksDoNotFoundTheTreeAgainWithOneThatMissedTheFirstElection` now demands that no group at all serves.

## A group with a leader but no keys

After that fix the tester's case lost no row, but `verify` said that two replicas differed. Their group had elected a leader without the dead server, so the directory rightly did not call it founded.
The empty disks founded it again, and logged other entries under the same terms and indexes as the volumes that then returned.

From level 7 the planner notes `was_led` for such a group, and no disk founds it again (`Founders.AGroupThatHasHadALeaderIsNotFoundedAgain`).

That note comes a report and a plan after the election, and never below level 7. Two more rules cover the time in between.

- A server that has anything left of an earlier replica, such as the entries of a store that has vanished, does not found that group (`Host::create`). The second half of the same test was expected to fail, and now passes.
- If nothing at all is left, the group is founded again, which loses nothing, since it has no keys yet. But the two foundings' terms have different IDs ([F31](F31-two-histories-share-terms.md)), so a replica of the first that returns is set aside (`Founders.AReplicaOfAForgottenFoundingIsSetAside`).

**Not chosen.** To let only a disk that is older than the group found it. A new server cannot prove that after a restart, so an ordinary restart during a founding would leave the group waiting for good.
