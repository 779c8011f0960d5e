# A salvage kept old rows, lost sound ones, and let a failed write win

**Status: fixed.** These were the admitted limits of [a salvage](../damage.md), and of files that a server cannot place. Five are gone. Where the right row is on no disk, or cannot be told from a wrong one, a rescue now names the key.
One limit remains, in a format that is already released, and no fix for it is possible.

## How it showed, and the fixes

Each has a story in `Salvage.*` that failed first.

| What happened | Cause | Fix |
|---|---|---|
| An insert under the `fetch` policy had failed, and another client had been told that it won the key. After the salvage the first one had it (`AFetchedWriteThatLostDoesNotWinAfterwards`) | The log held the version of its leaf, which a repaired tree cannot judge. Failures were logged with a later write, and there was none | The home alone judges versions, and logs none. A rival of a logged write waits until that is applied ([writer.h](../../src/home/writer.h)) |
| Inner nodes of both the rows and the request ID table were damaged, and all keys below them were given up (`InnerNodesOfRowsAndOfRetryRecordsCostNothingTogether`) | Nothing said which of the two trees a leaf belonged to | A leaf is the table's only if every row in it has the table's format |
| A deleted key came back, from a copy that was behind, though the delete was in two logs (`BringsACopyThatIsBehindUpToDateBeforeTakingItsRows`) | Only the best copy took entries from the others | If rows are missing, every copy that can be is first brought to the same entry |
| A disk had dropped a write, and left an older, sound leaf. The rescue kept it in silence, even beside better copies (`NamesTheKeysOfACopyThatMayHoldAnOldLeaf`, `PrefersACopyWithALostLeafToOneWithAnOldLeaf`) | A salvage did not look at the checkpoint's digest | A copy is suspect if its nodes do not add up and no visible damage explains that. Others are preferred, and keys that come from it are named `STALE`. Of two versions of a node the later is used (`DamagedFileTest.AnOldPageNeverPassesAnOldNodeOffAsSound`) |
| A lost server came back and deleted its copy of a group, though the rescue had given up that group's keys (`ALostServerKeepsItsCopyOfAGroupThatTheSurvivorNeverKnew`) | The survivor's directory was older than the group, which therefore seemed to have moved away | Such a replica goes to `orphans`. A revived directory skips 1,000 group IDs, so that no new group is taken for it |

## What cannot be known, and is named

A review asked for these to be named at least. All but the first used to be kept in silence.

| Named as | What | Why no more can be done | Stories |
|---|---|---|---|
| `STALE` | Rows from a copy that is behind, if the entries between are in no log | The later values are on no disk that the rescue has | `NamesTheKeysThatComeFromAnOlderCopy` |
| `UNCHECKED` | Every key that comes from a copy which has lost a node, since one of its leaves may be old. A copy whose nodes add up is now preferred, and is brought up to date for that | The digest is one sum, and the lost node's term in it is unknown, so some value of that term fits any set of the other nodes | `NamesAnOldLeafInACopyThatHasLostAnotherToo`, `PrefersACopyThatAddsUpToOneThatCannotBeChecked` |
| `DOUBTFUL` | A key with a logged write whose retry record lay in a lost node, or whose first attempt was left out for a lost row | Nothing says whether it was a retry | `NamesAKeyWhoseRetryHasLostItsRecord` |
| `DOUBTFUL` | A key that was written behind a seal whose result is unknown, or while the retry records were near their bound, or conditionally after a load | The log holds no results, and the lost nodes decided these. The replay [errs towards keeping writes](salvage-replays-on-another-tree.md) | `NamesAWriteThatASealMayHaveShutOut`, `NamesAWriteThatWasRefusedForIt`, `NamesAConditionalWriteToARowThatALoadMayNotHaveReached` |
| `DOUBTFUL` | A key with a versioned write that an older program logged | That program logged a failure only with a later write | `NamesAVersionedWriteThatAnOlderProgramLogged` |
| `DOUBTFUL` | The keys of a slice that the group may have refused for want of room | This was a tester's lead, and it is real. The replay adopts the slice, and if its source is revived too, the slice's old rows win over the source's newer ones. A group that did adopt it, beside a source whose copy is behind, has the same log | `NamesTheKeysOfASliceThatWasRefusedForIt` |

See [replay_doubts.h](../../src/control/replay_doubts.h). `UNCHECKED` is kept apart from `STALE` because nearly every salvage has such keys, and they would hide those for which there is evidence.
Two such copies are not compared with each other, which would often show that both are right.

## What is left

- **Rows that look like retry records**, below two damaged inner nodes: every row of a leaf has an expiry, and a key that ends in two zero bytes and sixteen more. Their keys are named as lost, as before.
- **Another cluster's store of feature level 0** is believed. That format names no cluster, so two clusters at the same addresses that were sent the same entries, but for a value, have stores which differ in that value alone.
  A server cannot tell which is its own. To refuse both is to refuse every store at an upgrade, and a rescue would then have nothing better to go by.

## Cost

A `fetch` write that would have failed in the log now waits at its home for as long, and costs no entry. One with a request ID of the caller's never conflicts.
Group IDs jump by 1,000 at each rescue of group 0. After one, a new group that is dropped before it starts leaves a small file in `orphans`. A salvage's answer has three new fields.

## Replaced tests

`Salvage.NamesTheKeysThatComeFromAnOlderCopy` expected a write to be lost whose entry was still in two logs. The rescue now finds it. So the story makes one more write, after which the entry is in no log. Its assertions are as they were.

`Salvage.NamesAnOldLeafInACopyThatHasLostAnotherToo` was expected to fail, and looked for the word `STALE` anywhere. It now looks for `UNCHECKED` and the range that holds the old row, in the trial run too.

`Salvage.BringsACopyUpToDateAgainAfterItsServerRestarts` restarts a server that is asked for rows. Its copy was whole, and is now chosen as the base, so nobody asked. The story therefore damages another leaf of that copy. Its assertions are as they were.

A tester read the last two, and found both as strict. `UNCHECKED` is a weaker warning than `STALE`, but it names the row.

## Attempt to break it

A tester found that a copy which had been brought up to date [fell back when its server restarted](a-rescue-takes-silence-for-no-copy.md), which is fixed. Old pages caused no unnamed difference. The other three fixes were not tried separately.

After the keys were named, thirty rescues of one to three copies with flipped bytes, zeroed pages or lost meta pages were compared with a model of conditional writes and loads. No row outside the named ranges was wrong or missing. Dropped writes were not tried.

In eight rescues of damaged copies after `fetch` writes on 0.1.0 and 0.3.0, keys were named DOUBTFUL; in one on the new program none was. Rows differed only in LOST ranges, or as UNCHECKED in two runs whose output said that a group lacks logged writes. No failed write was seen to take effect, so that case itself was only read.
