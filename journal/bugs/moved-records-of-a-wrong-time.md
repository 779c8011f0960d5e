# Retry records of a wrong time that had moved could fill a group, and `reset-time` left them

**Status: fixed.** From feature level 3, `reset-time` also has a group whose time is right drop the records that are dated too far ahead, and no others.

## How it showed

Found by a review, and shown in a unit test. A group whose time was a day ahead gave keys to one whose time was right. Their retry records filled that group's request ID table, and a reset of the time changed nothing.
With the usual bounds that takes 1 to 2 GiB of such records in one group.

## Cause

A record is kept until ten minutes after its date, and travels with its key. `reset-time` dropped records only in a group that was ahead, where all of them are wrong.

## Fix

To drop all the records of a group whose time is right would break promise 3. So its home logs a `PurgeAhead`, if the table is over a quarter full and an ID from over ten minutes ahead has been used.
That begins a pass over the table, of which each later purge takes 16 leaves. It drops the records of such IDs, and bars their dates, so none is run again. The pass is part of the group's state, and outlasts a change of leader.

The sessions of a wrong time stay, since one session may hold results of both times. They stop no write: if they take the room, the library gives its writes request IDs.

## Cost

A new kind of entry, and a field in the checkpoint, from level 3. A retry under a dropped ID is *unknown*. The command does not wait for the pass, which takes at least six minutes for a full table.

## Tests

`WrongTimeAndASmallTable.AResetFreesAGroupThatItsRecordsHaveMovedTo`, and `GroupTime.APassDropsOnlyTheRecordsOfAWrongTimeAndBarsTheirDates`.

## Replaced tests

The second of those was `GroupTime.AResetFreesAGroupThatRecordsOfTheWrongTimeHaveMovedTo`, and was expected to fail. It applies the new entry in place of a reset, and checks more.

## Attempt to break it

A tester attacked the latest change. With 600 records of a day ahead among 36,000 large ones, the pass outlasted repeated kills. Retries of the 600 were then unknown, also a day later, none ran twice, and 600 right records kept their results. Moves during a pass were only read. The replaced test was read, and checks more.
