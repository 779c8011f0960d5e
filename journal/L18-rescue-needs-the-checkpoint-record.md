# L18: a rescue gave up a whole group whose leaves were all sound

**Status: partly fixed.** A store that has lost its first 8 KiB is now salvaged whole. One whose checkpoint's record is damaged still goes back to the checkpoint before.

## How it showed

On a last copy, one group's store had its two LMDB meta pages zeroed, and another's had one flipped bit in its record. The rescue gave up all the keys of both, and said so.

## Cause

Without a meta page nothing said which pages were in use. Without the record nothing says which keys the group owns, where its branches begin, or which entries it has applied.

## Fix

LMDB's list of free pages names the commit that wrote it, so the newest list can be found by reading every page. What it does not list is the last checkpoint. A guess is
used only if its nodes add up to its record's digest, so old nodes are never mixed in. A store that has lost both meta pages and a node as well is therefore still given up.

The record would have to be stored twice. Older programs take any further key in a store for damage, so that needs a new format, under a feature level. It has not been tried.

## Cost

None, except further passes over such a store when it is set aside or salvaged.

## Tests

`DamagedFileTest.LosingBothMetaPagesCostsNothing`. `DamagedFileTest.ABadBitInTheRecordCostsNoCheckpoint` is expected to fail.
The first failed without the search for the list of free pages. The original reproduction passes for the lost meta pages; its damaged record was not run again.

## Attempt to break it

By reading; nothing was found. The guesses are bounded, every page number is checked against the file, and a guess that finds an earlier or a later commit whole finds a checkpoint that the replica really made.

## Known issue

If a group's last copy is damaged in the record of its checkpoint, or in both its first 8 KiB and a node, `rescue` goes back one checkpoint or gives up the group's keys, although most leaves are sound.
That takes two lost copies and damage to one particular page of the third. The command names the loss before it acts; restore those keys from a backup.
