# A second rescue gave up leaves that a quarantined copy still held

**Status: fixed.** A copy from before an earlier rescue is now the last to be asked for lost rows, and its rows are named as `STALE`.

## How it showed

Found by a tester of the fixes to `rescue`. The survivor found damage of its own just after it had been revived. The repeat named 719 rows as lost, which a copy that had been behind still had.

The same tester ran two commands at once, and one printed `LOST` for ranges that the other had filled. Restoring those from a backup would have overwritten good rows.

## Cause

The salvage left out every copy of an earlier era. And a command that was overtaken reported how far it had got itself. It now says that another rescue revived the group.

## Cost

Rows that are named `STALE` may be from a history that the earlier rescue gave up.

## Tests

`Salvage.TakesLostRowsFromACopyThatAnEarlierRescueDidNotUse` and `Salvage.NamesNoLossForAGroupThatAnotherRescueRevived` fail without their fixes.

## Attempt to break it

A tester reran the first script twice, and no row was lost. Sixteen pairs of overlapping rescues named no false loss.
