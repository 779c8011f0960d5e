# A restart token vouched for an old node store, and seats were sold twice

**Status: fixed.** A replica now logs each checkpoint at once, before the log gives up the entries that it covers. This came with [the fix of H10](H10-restart-waits-for-a-dead-server.md), and was never released.

## How it showed

Found by a tester of the core. Seats were sold on two servers, whose groups then took a checkpoint and fell idle. One server died. The other was killed, its folder `nodes` alone was put back from a copy, and it started with no reboot. It recovered beside the third server, which sold the seats again.

## Cause

The token covers the log, and the log is to show that a store is too old. But a checkpoint was only mentioned in the group's next record, which an idle group never writes, while the entries were released at once. The story for this case made one more write after the checkpoint, and so missed it.

## Fix

`GroupLog::checkpointed` appends a record, and the log states a release only once the records before it are durable. A start also takes a store for old if the log begins beyond it, which covers most logs that older programs wrote.

## Cost

One small record for each checkpoint, which on an idle server is one more sync.

## Tests

`NoReboot.OldNodeStoresBesideTheCurrentLogStillWait` now leaves the group idle after its checkpoint, and fails without the fix. The tester's run on real processes now refuses those seats, and loses none.

## Replaced tests

`Salvage.ALostServerKeepsItsCopyOfAGroupThatHasMovedAway` needs log entries that no checkpoint holds, and had them only because the last checkpoint was not logged. It now makes one. Its checks are the same.
Somebody who did not write the change has read it, and finds it as strict. It adds a restart and a wait before the fault, and changes no fault, limit, seed or assertion.
The restart cannot make the lost server's copy easier to keep, and the survivor's one orphan is now required for a stated reason, and not by accident.

## Attempt to break it

With one server dead and one cut off from the sales, the third had its node stores put back or removed, or its log put back, with no reboot. Six runs, with an idle checkpoint, a clean stop, further restarts or a catch-up after 160 MB of writes, sold no seat twice and lost none. With its disk left alone it served.
