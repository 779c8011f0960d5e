# After two rescues had forked, a third went by the wrong side's list of servers, and lost rows that were on running servers

**Status: fixed.** `rescue` now refuses, and `status` names the server to stop.

## How it showed

Found by a tester of the operator's tasks. Two rescues [knew nothing of each other](a-fast-clock-dates-a-rescue.md), and each side grew. While all were halted, an empty server joined through the second side.
The operator stopped that side's servers, as `status` listed them, and ran `rescue`. It overlooked the servers that the first side had added, and 100 sales were lost and not named.

## Cause

A server with no directory takes the first that it is offered. This one had taken part in no rescue, so `status` listed it on neither side, and it was left running. A survey goes by the highest directory, and asks only the servers in it.

## Fix

If the directory in use is of a halted era, some server that is up must have it and either hold data or have known of that rescue. Otherwise `rescue` refuses, and it and `status` say which server to stop ([`status.cc`](../../src/admin/status.cc)).
That server holds nothing, so stopping it loses nothing. It is not kept from joining, since a group that has no server left needs an empty one.

## Cost

One more step for the operator in that case. No format changes.

## Tests

`Fork.AServerThatJoinsAfterwardsDoesNotHideTheSideThatIsKept` fails without the fix. On real processes, both of the tester's cases were refused, and kept all 10,100 rows once that server was stopped.

## Attempt to break it

Another tester reran the case on real processes, and varied it: the newcomer rebooted, joined the side that was kept, or was emptied and joined again, or the other side was kept. All six such runs, one of them with no newcomer, kept all 10,100 rows, and `rescue` refused only where it should. With a second newcomer at a new address it also refused (2 runs of 2), but did not give that server's address; those runs were not taken further.
