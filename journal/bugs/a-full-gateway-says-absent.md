# A full gateway told phpredis that a sold seat was absent

**Status: fixed.** A gateway that has no room for a connection closes it with no reply, as it always did with TLS, and logs a warning.

## How it showed

Found by a tester of the clients. At a gateway with too many connections, phpredis's `get` of a sold seat gave `false`, so did `SET NX` on a free one, and a scan ended with none of 300 keys. Nothing threw.

## Cause

The gateway sent `ERR max number of clients reached`, as Redis does, before it closed. phpredis takes that for the reply to its first command. It turns `ERR` into `false`, and any error into the end of a scan ([L7](L7-phpredis-after-a-failed-scan.md)).

## Fix

Nothing is sent. The command is not known yet, and no bytes are an error to every command of phpredis: another code would still end a scan. That was the only reply that the gateway sent unasked.

## Cost

A rejected client reports a lost connection, and not the reason. That is in the gateway's log, and counted in `roamtree_gateway_rejected_connections_total`.

## Tests

`test_phpredis_throws_at_a_gateway_that_is_full` fails without the fix, for all three calls. Two tests in `test_gateway_security.py` required the error that was the cause. They now require that the connection ends with nothing sent, and one that the log names it.

Those two were checked by somebody who did not change them, and are as strict. The limits, the connections and the checks of those admitted are the same. A connection that was wrongly admitted stays open, so `is_at_end` times out,
and any byte fails it. The test of descriptors no longer sees why its last connection ended, but the gateway must still serve the first, and exit cleanly.

## Attempt to break it

A tester reran the reproduction. phpredis throws for `GET`, `SET NX` and a scan.
