# A salvage kept old rows, lost sound ones, and let a failed write win

**Status: partly fixed.** These were the admitted limits of [a salvage](damage.md), and of files that a server cannot place. Five are fixed. What is left needs bytes that are on no disk, or a format that is already released.

## How it showed, and the fixes

Each has a story in `Salvage.*` that failed first.

| What happened | Cause | Fix |
|---|---|---|
| An insert under the `fetch` policy had failed, and another client had been told that it won the key. After the salvage the first one had it (`AFetchedWriteThatLostDoesNotWinAfterwards`) | The log held the version of its leaf, which a repaired tree cannot judge. Failures were logged with a later write, and there was none | The home alone judges versions, and logs none. A rival of a logged write waits until that is applied ([writer.h](../src/home/writer.h)) |
| Inner nodes of both the rows and the request ID table were damaged, and all keys below them were given up (`InnerNodesOfRowsAndOfRetryRecordsCostNothingTogether`) | Nothing said which of the two trees a leaf belonged to | A leaf is the table's only if every row in it has the table's format |
| A deleted key came back, from a copy that was behind, though the delete was in two logs (`BringsACopyThatIsBehindUpToDateBeforeTakingItsRows`) | Only the best copy took entries from the others | If rows are missing, every copy that can be is first brought to the same entry |
| A disk had dropped a write, and left an older, sound leaf. The rescue kept it in silence, even beside better copies (`NamesTheKeysOfACopyThatMayHoldAnOldLeaf`, `PrefersACopyWithALostLeafToOneWithAnOldLeaf`) | A salvage did not look at the checkpoint's digest | A copy is suspect if its nodes do not add up and no visible damage explains that. Others are preferred, and keys that come from it are named `STALE`. Of two versions of a node the later is used (`DamagedFileTest.AnOldPageNeverPassesAnOldNodeOffAsSound`) |
| A lost server came back and deleted its copy of a group, though the rescue had given up that group's keys (`ALostServerKeepsItsCopyOfAGroupThatTheSurvivorNeverKnew`) | The survivor's directory was older than the group, which therefore seemed to have moved away | Such a replica goes to `orphans`. A revived directory skips 1,000 group IDs, so that no new group is taken for it |

## What is left

- **Rows from a copy that is behind**, if the entries between are in no log, and **retry records in nodes that are damaged**. The later values are on no disk that the rescue has: two clusters that wrote different values there leave the same readable bytes.
  The rows are named, and the operator is told beforehand that a retry may take effect twice.
- **An old leaf in a copy that has also lost a node.** The digest is one sum, and the lost node's term in it is unknown, so some value of that term fits any set of the other nodes. Only two versions of one node give it away.
  A checksum of each node in its parent would tell, but that is another format of the tree, and every write would change the whole path to the root.
- **Rows that look like retry records**, below two damaged inner nodes: every row of a leaf has an expiry, and a key that ends in two zero bytes and sixteen more. Their keys are named as lost, as before.
- **A write that was turned away for the size of the tree** may take effect in the replay: one behind a seal whose range has lost a leaf, or one that found the request ID table full before that lost nodes.
  The log holds no results, and the lost nodes decided these. Such a replay [errs towards keeping writes](salvage-replays-on-another-tree.md). The same goes for a conditional write between two entries of a load that was never finished.
- **Versioned writes that an older program logged** are still judged by the failures that it logged, for the half minute until they are in a checkpoint.
- **Another cluster's store of feature level 0** is believed. That format names no cluster, so two clusters at the same addresses that were sent the same entries, but for a value, have stores which differ in that value alone.
  A server cannot tell which is its own. To refuse both is to refuse every store at an upgrade, and a rescue would then have nothing better to go by.

`Salvage.NamesAnOldLeafInACopyThatHasLostAnotherToo` is expected to fail.

## Cost

A `fetch` write that would have failed in the log now waits at its home for as long, and costs no entry. One with a request ID of the caller's never conflicts.
Group IDs jump by 1,000 at each rescue of group 0. After one, a new group that is dropped before it starts leaves a small file in `orphans`. A salvage's answer has a new field.

## Replaced tests

`Salvage.NamesTheKeysThatComeFromAnOlderCopy` expected a write to be lost whose entry was still in two logs. The rescue now finds it. So the story makes one more write, after which the entry is in no log. Its assertions are as they were.

## Attempt to break it

A tester found that a copy which had been brought up to date [fell back when its server restarted](a-rescue-takes-silence-for-no-copy.md), which is fixed. Old pages caused no unnamed difference. The other three fixes were not tried separately.

## Known issue

If a group's last copy has a damaged node, and its disk has also dropped a write and left an older leaf in place, `rescue` can keep that leaf's old rows without naming them.
That takes two lost copies and two different faults in the third. After a rescue from a disk that is known to drop writes, compare the group's keys with a backup.
