# A rescued group stopped when the lost servers came back

**Status: fixed.** No data was lost. An empty replica now takes the term of the first member that it learns from.

## How it showed

Found by running the stories with other seeds. `Rescue.NorByOnesThatRememberStartsInTheFuture` failed with 9 of the 40 seeds from 400.
A server starts with a clock that is a day ahead, and is later rescued from a backup that is older than that start. When the two lost servers returned, `status` said that another process had run at the survivor's address, and its groups had no leader.

## Cause

The lost servers remember that start, whose [generation](H4-superseded-and-recovering-wait-for-each-other.md) is above the survivor's. The survivor turns away all that comes from their era.
But one of them had already given up its copy, and its empty replica had no term yet. It read the generations in a question from the other, and passed them on in a message that belonged to no era, or to the new one.

## Fix

A replica with no term takes that of the first message whose generations it reads ([`raft.cc`](../../src/raft/raft.cc)), as it always did with an answer. If that is an earlier era's, the survivor turns it away, and it is replaced again.
Also, the replacement of a copy that was given up now [begins in the new era](given-up-copies-refill-a-damaged-survivor.md).

## Cost

None. No format changes.

## Tests

`DatedStarts.FromBeforeARescueAreNotPassedOnByAnEmptyReplica` fails without the fix. The story is unchanged, and passes with all 40 seeds.

## Attempt to break it

The change was read, and no fault was seen. Lost servers returned after some thirty rescues and the cluster became healthy each time, but no clock was wrong in those.
