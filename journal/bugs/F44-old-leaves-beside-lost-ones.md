# F44: a rescue keeps an old leaf of a copy that has also lost one

**Status: fixed in part.** Of 40 simulated layouts of old and lost leaves, 20 lost a row or a result, or named one as doubtful. Three still did before [the last fix](#a-copy-that-has-found-all-its-old-leaves), after which they were not counted again.

**Found by** a tester of rescues, who replaced some pages of each stopped copy by earlier ones and zeroed others. It is a sibling of [F5](F5-a-rescue-keeps-an-old-leaf.md).

| Cause | Fix | Test |
|---|---|---|
| The tester's case: the old page was LMDB's index, which holds a small leaf and the checkpoint's record. The copy passed for an earlier checkpoint that no log continued, and so mended nobody | If the index leads to a spare record that the commit has freed, the one that it has not freed counts | `SpareRecordTest.AnOldPageOfTheIndexDoesNotBringAnOldRecordBack` |
| A later copy lent an old leaf as unchanged, before it had compared its own versions | All copies compare first. A copy with a later checkpoint now reads the others twice | `OldLeaves.AreFoundInEveryCopyBeforeAnyLendsRows` |
| A copy that has lost a leaf cannot check its digest, and so was the first donor, however early | The latest checkpoint is asked first | `OldLeaves.InAnEarlyCheckpointAreNotPreferredToALaterCopy` |
| A later copy with any old leaf lent nothing | It lends once it has compared. The keys are then all marked `STALE` | `OldLeaves.DoNotKeepALaterCopyFromLendingItsOthers` |

The last three were wrong guesses at the tester's case, which the simulator showed to be bugs of their own.

## A copy that has found all its old leaves

A leaf is old in the earlier copies, and has changed before the only sound one's checkpoint. No version shows that. If the earlier copy had lost another leaf, and the later had another old one, the earlier was the base. Always taking the latest would bring back F5's second bug.

**Fix.** Donors now list each node's fingerprint with its version. If a copy's digest is right with those in place of its old nodes, it has no others, and ranks like one that has only lost leaves. Its keys are still marked `STALE`.
The first version let it tie with an unmarked copy of the same checkpoint, which `Salvage.PrefersACopyWithALostLeafToOneWithAnOldLeaf` caught.

**Cost.** Nine more bytes for each node in a list of versions, and one more read of such a copy for each list, until it adds up. Two fields that older programs ignore.

**Test.** `OldLeaves.AreFoundThoughAllEarlierCopiesHaveThem`, which was expected to fail.

## What is left

- If the later copy also has an old leaf that no donor can show, the earlier is still the base, and a second leaf goes back without need. `OldLeaves.KnownIssueAreFoundThoughTheLaterCopyHasOneThatNobodyCanShow` is expected to fail. A fix would have to choose leaf by leaf. The keys are now marked `STALE` whenever a later copy has an old leaf and the base cannot check its own. To mark them for any copy's old leaf failed `Salvage.PrefersACopyWithALostLeafToOneWithAnOldLeaf`, whose rows are right.
- The first of the eight layouts in the tester's script failed now and then before the last fix: 34 rows went back, marked `STALE`. Afterwards the script passed in three runs of three, but so did the program without that fix in one, so this shows nothing.
