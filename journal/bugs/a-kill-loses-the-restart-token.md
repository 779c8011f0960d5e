# A kill under writes sometimes lost the restart token, and the group then waited for a dead server

**Status: fixed.** The token is saved before a batch of the log is handed to the disk, and no longer after.

## How it showed

Found by a tester of [H10's fix](H10-restart-waits-for-a-dead-server.md). After 3 of 503 kills under writes, beside a dead member, all keys were refused until the operator acted. Nothing was lost.

## Cause

The disk's thread could finish a batch that the token did not yet name. The next process found a log that it took for another.

## Cost

None. The same write to tmpfs is made a little earlier.

## Tests

`AKillWithinATurn.LeavesATokenForTheBatchThatWasJustHandedOver` fails without the fix.

## Attempt to break it

A tester made 380 more kills under writes, and none lost the token. At the earlier rate that is modest evidence. Reading found no window.
