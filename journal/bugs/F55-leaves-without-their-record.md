# F55: a rescue gave up a leaf that was whole in a checkpoint with no record

**Decision.** A checkpoint that has lost both copies of its record lends its leaves to the other copies (`control/unrecorded_leaves.h`).
A leaf is used for the replay only if versions prove it to be the one that was lost. Otherwise it fills the hole afterwards, as `STALE`.
**Partly fixed:** no log can be replayed on such a checkpoint, so it cannot be the copy that is revived, and its leaves are not brought up to date.

- **Found by** a tester of rescues.
- **How it showed.** Two copies had lost the same leaf. The third had it, and one bad bit in each of two neighbouring pages: its record and the spare. Four keys were `LOST`, and 41 ranges `DOUBTFUL`.
- **Cause.** Without a record the store was read as of the commit before, which here was the empty one. The nodes of the last commit were found, and then dropped.

## Fix

The store keeps the index of that commit. A leaf states its own keys, so no record is needed to find the one for a hole.

- **Exact rows.** The command also asks a copy for rows if its checkpoint is from before the chosen log, and its own log ends on that one. It lends only if some node has the last version that the asker's checkpoint had drawn, or a later one, and then only leaves from before that. This is the rule for any later checkpoint, with the version in place of the position.
- **Stale rows.** A copy with no checkpoint at all offers all its leaves, after every other source.

**Cost.** No format or message changes. An older server lends nothing, and an older command does not ask. Such a copy takes one more pass over its nodes when it is examined.

The record is also what names a store's group. If the commit before names another, nothing is lent. A foreign store that has no readable record at all cannot be told from the group's own, and without the digest a dropped write is seen only if the checkpoint before has a later version of that leaf. The command marks exact rows `UNCHECKED`, like all from a copy that has lost a node.

**A regression, mended.** A tester of this fix had that copy's disk also drop a write. The old leaf was lent as exact, and 30 sold seats were free with no mark but `UNCHECKED`. A leaf that is older than the one in the checkpoint before is now left out. `UnrecordedLeaves.LeaveOutOneThatIsOlderThanInTheCheckpointBefore` fails without that. In 153 rounds of random damage, no wrong row went unnamed, and no rescue was worse than before.

## Two more uses of the leaves

- **No copy has any record.** The group begins again with no keys, since only the record has its branches, epochs and move numbers. But the search of orphans for keys that no group holds needs none of those, and now reads such leaves too (`control/orphan_reader.cc`). Their era is that of the copy's log, so rows that an earlier rescue gave up stay so. In that era they come after every copy with a record. They are named as `STALE`.
- **The store has the checkpoint before.** A copy that had gone back to it, and could get no entries to catch up with, gave that one's rows for another's holes. It now gives the later leaves where it has them, also for keys that the earlier checkpoint lacks.

No format or message changes. Random damage to real disks, with the same seeds before and after:

| Copies that lost their last record | Rounds | Fewer / more wrong rows | Wrong rows that were not named |
|---|---|---|---|
| One or two | 37 | 12 / 0 | 0 |
| All three | 27 | 14 / 0 | 0 |

## Four faults in those uses

A tester of that change found them on real servers. The first two were regressions.

- **A retry ran twice** if its ID was dated ahead of the servers. The rows came back, but the dates that their IDs had used were in the record. The command now bars every date up to ten minutes after the rescue: for the refilled keys, or for the whole group if a salvage has taken rows from beyond its log. To read the dates from the leaves of retry records was dropped on paper, since nothing shows that those are complete. **Cost:** for ten minutes, a write there under a new ID that the caller has dated by its own clock is unknown, and does not run. Writes without such an ID go on.
- **Another cluster's rows were served,** from a damaged store that had been copied into `orphans`. Leaves now count only if the copy has a log. **Cost:** a copy that has lost its log and all its records gives no refill, as in 0.8.0.
- **After any earlier rescue, the leaves were skipped.** A settlement gives every group epochs of its era, but new terms only to those that it revives. So the log's era was too early. A server now notes which copies a rescue has found in quarantine, and those count until the next settlement. To ignore eras would have brought back histories that a rescue had given up.
- **A leaf was `LOST` if its page in the checkpoint before was damaged too.** The copy now offers it as it does leftovers, and fills itself from it if it is the one revived. The first try did so only for a copy with no entries to catch up with, and its test failed 3 times in 10.

## A second rescue within the ten minutes

**A regression of the first of those mends, now fixed.** A tester of them found it on real servers, in 2 runs of 2. While the dates ahead are barred, the library dates its own IDs just past the bar, though every clock is right. A second rescue bars only the dates up to its own beginning. So if it goes on from a copy that lacks such a write, a retry with the ID from `make_request_id` runs, where it should be unknown. `UnrecordedLeaves.ARetryWithTheLibrarysIdDoesNotRunAfterASecondRescue` showed it putting an old value over a later one.

**The fix, which at first was not kept.** In `with_forgotten_dates` (`control/rescue.cc`), the home raised a settlement's `forgotten_until_ms` to the latest end that `GroupTime::bars_on` gives for that date, which is the date that the library is handed. With those eight lines the story's retry was unknown, and so was that of the tester's script. But a bar does not say where it came from. So the change also lengthens a rescue's bar after a restore, `reset-time` or a refill with a record, and for all the keys of the group. After clocks that were a day ahead, that could be far more than ten minutes, and no time was left to test those cases. To know the refill's bar by its end, which is ten minutes after the era's second, was dropped on paper: eras are not always the time, and a third rescue would miss it. It was put back, since the library dates its IDs past those other bars too, so their retries are just as doubtful. And `GroupTime::bar_forgotten` bars no more than ten minutes ahead, and the twenty before the bar's end.

**The bar also spreads through a backup.** The same tester found this second regression, which is open. The refill's dates count as used, and used dates have no keys. So a backup taken in those ten minutes carries them, and a restore bars them for every key that it restores. A write there under a new ID that the caller has dated is unknown, and does not run. By reading, that ends with the ten minutes. No mend was tried: to leave the dates out of a backup would let a retry run twice on the refilled keys, and to give them keys changes the format. `UnrecordedLeaves.KnownIssueTheBarOfARefillDoesNotSpreadThroughABackup` shows it, and is expected to fail.

## A rescue that is cut short

Only the command knew that a salvage had taken later rows. If it was cut short, the next run barred no dates ahead, and a retry put an old value over a later one.
`UnrecordedLeaves.NorIfTheRescueIsCutShortAfterTheFill` showed that both before the copy was installed and after.

The date now goes with the rows. The server keeps it with the copy, and writes it into the checkpoint that it makes, where any later run finds it. No entry changes it, so it needs no feature level. A server of an earlier release ignores it, and is as before.

| Not taken | Why |
|---|---|
| Bar the dates ahead whenever an earlier run revived the group | Every repeated rescue would make callers' new IDs unknown for ten minutes |
| Bar them whenever any rows are filled in | The same, for most salvages that name `STALE` keys |
| Bar them as the copy is installed | The group's time is then that of its last entry, and a bar reaches only ten minutes beyond that |

## What is left

1. If the leaf has changed since the asker's checkpoint, or the recordless checkpoint is the earliest, the rows are `STALE` and may be old, though the logs have the writes. To lend every leaf for the replay would be wrong, since a later one would take an `add` twice. To repeat only the logged puts and deletes was dropped on paper: without the retry records, pins and seals of that moment, nothing says whether one ran. No fix for this has been built.
2. If no copy has its last record, but one has the checkpoint before, the group is revived from that one, and the later leaves replace none of its rows. They are named as `STALE`.
3. Below feature level 7 a rescue takes no rows from orphans, so a group with no record at all still loses its keys.
4. Leaves of retry records are not lent, since nothing tells their generation. Such a retry is unknown.
5. One of those mends rests on memory. If the servers restart between the salvage and the refill, the leaves are again skipped after an earlier rescue.
6. By reading: another cluster's recordless store still passes for ours if its log was copied with it.

## Tests

`UnrecordedLeaves.*`, and on real files `SpareRecordTest.TheNodesOfACheckpointOutlastBothCopiesOfItsRecord` and `test_stale_rows_come_from_a_last_checkpoint_that_has_lost_its_record`. `UnrecordedLeaves.KnownIssueThoseOfAnEarlierCheckpointAreBroughtUpToDate` shows the first rest, and `KnownIssueAreUsedAfterARescueOfAnotherGroupAndARestart` the fifth. Both are expected to fail.

**The test on real servers missed its case** 1 time in 10 under load: the rescue named nothing `STALE`. For a while it accepted that. A review found the set-up at fault, and the assertion is strict again.
The test killed a server as soon as its store had committed. But the log gives up the entries only by a later record. If that was missing both on the recordless copy and on another, the logs brought the earlier checkpoint up to date, and no row was stale.
With every log cut before that record, 6 rescues of 6 named nothing, and every row was right. The test now waits for the record. A fourth case cuts it off the last copy on purpose, which the others used to do by chance.
A first guess, that the recordless copy's log alone decides, was wrong: with only that one cut, 3 rescues of 4 still said `STALE`.
