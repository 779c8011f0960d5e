# F10: a missed move after a start from old disks, and another cluster's store of level 0

**Status: the store is fixed. So is the missed move, unless only servers that joined its target later know of it.**
A store that names no cluster is foreign if the log beside it does name one, and states another index.
It is set aside, no rescue uses it, and it ends in `orphans`.

**Found by** reading, in [disks-of-different-ages](disks-of-different-ages.md) and [salvage-gives-wrong-rows](salvage-gives-wrong-rows.md).

## The store

**Cause.** Stores of level 0 have no names and must still open, so any was believed. But a program that names its log also names each checkpoint, and the only unnamed store that it can own is the one that it first found (`Checkpoint::check_fits`).
If the log is of level 0 too, no file says whose either is.

**Test.** `ForeignFiles.NorIsOneThatNamesNoCluster`.

## The missed move

Let all of the source's disks and two of the target's go back to before a move, while the target's third is down. The five that run have the same disks, and hear the same messages, as after a power cut at the time of the copies from which one server does not return.
To wait in the one case is to wait in the other, and then one dead server would stop every group after each power cut.

That was taken for a proof that no fix exists. Checked again, it shows only a price: that server's own groups wait after such a power cut anyway, so the operator has to act in any case.

**Fix.** A replica counts towards covering its group only if it has recovered, or is warm (`home/move/history_witness.cc`). Before, it was enough that its disk called itself established, as an old one does.

The entry also said that the source stops once such a server is heard. That was wrong for a listed server with no replicas in the old directory: once every group's leader had answered, nobody asked it. A group that began cold now waits a second for every listed server, and goes on asking each until it answers.

**Cost.** After a power cut to all, one server that stays down keeps every group waiting, and not only its own, until it returns, `--trust-disk` or a rescue. That takes back a part of [H23](H23-new-clients-need-group-0.md).

**What is left.** If only a server that was added after the copies knows of the move, no fix exists; [docs/known-issues.md](../../docs/known-issues.md#a-move-that-only-an-unknown-server-knows-of) has the proof. A listed server that is in no cold group, or only in groups that are not founded yet, could be waited for without end.
That was built for a server that is in no group of keys, and made its story pass. It was taken out again, since `Rescue.RevivesAGroupThatWaitsForAFormerMemberWhichIsDead` then served nothing after its rescue.
A rescue could be exempted, but the cost is general. The running servers cannot tell the bug from a power cut after a machine has died and been replaced, so each such cut would stop the cluster until that machine is drained or forgotten, which takes an hour.
And once it is forgotten it is an unknown server, so the wait would only put the same loss off.

**It is back now,** since an operator who is told whom the cluster waits for can act, and one who is not cannot. A group that has been through a rescue since its start is exempt. The cost stands: a power cut to all within an hour of a machine's death needs `--trust-disk`, or an empty server at its address.

**Tests.** `ColdStart.AMoveThatOnlyADeadServerKnowsOfIsFound` was expected to fail. `UnknownWitness.*` has the late servers, and one expected failure, `KnownIssueAMoveThatOnlyALaterServerKnowsOfIsFound`. `OneThatWasListedAndStaysDownIsWaitedFor` was another.

**Replaced tests.** These demanded service in the very state that cannot be told from the bug's.

- `ColdStart.OneDeadServerAndItsLeaderlessGroupsStopNoOther` is now two: the same limit holds if the dead server's fellows have tokens, and otherwise once they are vouched for.
- `ColdStart.TwoDeadServersOfAnotherGroupAreWaitedForAndNamed` needs both to return.
- In `EndlessWait.NotForKeysOfOtherGroupsWhenAPowerCutLosesAMemberOfGroupZero` the fellows keep their tokens. It now also checks that group 0 has not recovered.
- The outside check's `blackout_loses_one` lets every group wait.
