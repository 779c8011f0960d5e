# L18: a rescue gave up a whole group whose leaves were all sound

**Status: fixed.** A store holds the record of its checkpoint twice, so no one bad page costs it. A store that has lost its first 8 KiB is salvaged whole, and if it has lost nodes as well, all the others are kept.

## How it showed

On a last copy, one group's store had its two LMDB meta pages zeroed, and another's had one flipped bit in its record. The rescue gave up all the keys of both, and said so.

## Cause

Without a meta page nothing said which pages were in use. Without the record nothing says which keys the group owns, where its branches begin, or which entries it has applied.

## Fix

- From feature level 3 each checkpoint writes a spare record ([record_pieces.h](../../src/store/record_pieces.h)). Its pieces have pages of their own and say what they are, so they are found even if the page with the keys of both copies is lost.
  A start and a scrub check both, so that the spare is sound when it is needed.
- LMDB's list of free pages names the commit that wrote it, so the newest list can be found by reading every page. What it does not list is the last checkpoint. A guess is confirmed if its nodes add up to its record's digest.
  This is also done if only the newer meta page is lost, which used to cost a checkpoint.
- If a node is lost too, nothing can confirm it. The newest guess that holds no two versions of a node is then used. Its rows are kept, and the command names all of them as `STALE` unless a better copy is as far on.

If both copies of the record are damaged, that copy still goes back to the checkpoint before, and the command says so. The group's state is then on that disk no longer. Since [F55](F55-leaves-without-their-record.md) its leaves can still mend other copies.

At first a store of a newer format whose spare did not match was taken for damaged. `test_a_newer_disk_format_is_refused_and_not_taken_for_damage` caught that. The first copy's format is now looked at before the spare.

## Cost

Each checkpoint writes its record twice: a page or two more, or some megabytes for a group with many sessions. An older program would take the spare for damage, which is why it waits for the feature level.
A store has its spare from its first checkpoint at that level. A store without its meta pages takes further passes when it is set aside or salvaged.

## Tests

`DamagedFileTest.LosingBothMetaPagesCostsNothing`, `DamagedFileTest.LosingBothMetaPagesAndANodeCostsThatNode` and `SpareRecordTest.*`.
The first failed without the search for the list of free pages, and the second without the use of an unconfirmed guess. Two of the last failed with no spare written. The original reproduction passes, with both of its faults.

## Attempt to break it

A tester salvaged 396 last copies with random damage to meta pages and other pages. None differed without saying so. 76 went back a checkpoint and said so; each had lost a meta page and had a second fault.
