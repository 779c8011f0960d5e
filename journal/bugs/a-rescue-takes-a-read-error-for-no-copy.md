# A rescue gave up every key of a copy that its disk had failed to read

**Status: fixed.** A copy that cannot be read holds the rescue up, and the command says which file it is. Only a few blocks that fail again, while others can be read, count as damage.

## How it showed

A review suspected it. With the reads of its only copy failing for a while, a group was revived with none of its keys. The copy went to `orphans`, so no byte was destroyed.

## Cause

A salvage took every failed read for damage, tried none twice, and kept its verdict until the server restarted. It also ignored an error in opening the files.
A read that failed later, while rows were filled in, made the whole copy count as empty.

A sibling: a server that could not read a store when it set that aside could later delete or replace it, since it seemed to hold nothing.

## Fix

[The search of a damaged file](../../src/store/quarantine_folder.cc) notes the blocks that fail, and tries them again. If one succeeds, it begins anew, three times at most.
More than 16 such blocks are an error, as in the log. So is a node that was sound and fails three reads.
After any error the server forgets what it had made of the copy, and answers with a sentence. The command asks again until its deadline. A store that could not be read is never deleted.

The log, the identity, the notes in the quarantine and the listings of folders were read through. They already tell an error from an empty file.

## Cost

A copy with over 16 bad blocks holds up a rescue until the operator has put a copy made with `dd` in its place, even if the other copies would do. A salvage's answer has a new field.
An older command waits for such a copy with no end. The file is read with no read-ahead.

## Tests

`Salvage.DoesNotTakeAnUnreadableCopyForAnEmptyOne`, `Salvage.OutlastsReadErrorsAfterTheCopiesWereExamined`, and on real processes `test_a_copy_that_cannot_be_read_is_not_an_empty_one`.

## Attempt to break it

In twelve of a tester's rescues, reads of the quarantined stores failed in bursts for several seconds. Each ended with a sound tree, and with no row lost outside the named ranges.
