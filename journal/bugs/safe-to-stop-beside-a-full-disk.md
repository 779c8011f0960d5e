# `status` called a server safe to stop, and stopping it had every insert refused

**Status: fixed.** A voter whose disk is down to its reserve no longer counts towards the majority that must remain.

## How it showed

Found by a tester of the operator's tools. One of three disks was down to its reserve. `status` had no note, and called all three servers safe to stop. Another server then stopped at once on SIGTERM, and inserts were refused until it was back. No data was lost.

## Cause

[A group refuses to grow](H9-writes-fill-every-disk.md) only when every majority needs a full disk, and nothing was reported before that.

## Fix

A leader reports the voters that are short of room, and `status` names them. Neither `status` nor a server that is asked to stop counts such a voter, unless the group cannot grow as it is. That exception lets an operator restart servers whose disks are all full.

## Cost

One field in a report. Beside a full disk, a stop waits for all of `--stop-wait`.

## Tests

`FullDisks.OneMakesTheOtherServersUnsafeToStop`. In the tester's case the two other servers are now unsafe to stop, and SIGTERM waits.

## Attempt to break it

Another tester found nothing. With one of three disks short or full (three runs), only that server was called safe, also just after restarts, and SIGTERM to another waited for `--stop-wait`. With two full, all were called safe, and stopping each cost no read or delete.
