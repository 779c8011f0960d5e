# Retry records of a wrong time that have moved can fill a group, and `reset-time` leaves them

**Status: open.** Nothing is lost, and no answer is wrong. A fix was designed and not built.

## How it showed

Found by a review, and shown in a unit test. A group whose time was a day ahead gave keys to one whose time was right. Their retry records filled that group's request ID table, and a reset of the time changed nothing.

## Cause

A record is kept until ten minutes after its date, and travels with its key. `reset-time` drops records only in a group that is ahead, where all of them are wrong.

To drop all the records of a group whose time is right would break promise 3: a retry of a write from a moment ago would lose its result. So only those of a wrong date may go.
The table is sorted by key, and its inner nodes know only the earliest expiry below them. Finding those records therefore takes a pass over up to 2 GiB, in logged steps, and a new kind of entry. A session may hold dates of both kinds.

## Tests

`GroupTime.AResetFreesAGroupThatRecordsOfTheWrongTimeHaveMovedTo` is expected to fail.

## Known issue

If most clocks were far ahead for a long while, the retry records of that time stay until it really comes in any group that their keys move to afterwards. Enough of them would make that group refuse writes under request IDs of your own, and `status` would say that it has no room for retry records.
That takes 1 to 2 GiB of them in one group, from millions of such writes under the wrong time, so it is very unlikely. Run `reset-time` as soon as the clocks are right. Writes with no ID of your own carry on unless the group's sessions are full as well.
