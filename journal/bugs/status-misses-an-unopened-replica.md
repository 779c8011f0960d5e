# `status` did not name a server with a hung disk that a group waited for

**Status: fixed.** Only the advice was wrong. The wait itself is one [that safety needs](waits-that-safety-needs.md).

## How it showed

Found once by a tester of the planner. A server whose disk hung was chosen as a new member of group 0, and the two voters then restarted. The group had no leader while that disk hung, and `status` blamed the network.

## Cause

This is from reading. The server could not create its replica, so it answered no member. `status` named only the awaited servers that were down.

## Fix

While a group has no majority, `status` also names an awaited member that is up and has not opened its replica. It still calls that server safe to stop, since that would change nothing.

## Cost

None.

## Tests

`StatusTest.NamesAnAwaitedMemberThatHasNotOpenedItsReplica` looks for the new note. It was not run without the fix.

## Attempt to break it

Another run by the tester showed that `status` now names the server that the group waits for.
