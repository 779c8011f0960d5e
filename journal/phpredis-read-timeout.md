# After its read timeout, phpredis takes a late reply for the next command's

**Status: cannot be fixed.** The defect is in phpredis 5.3, and nothing that a gateway sends can mend it. A program avoids it by closing the connection after an exception.

## How it showed

Found by a tester of the clients. A PHP program had a read timeout of 1 s, and two servers were paused for 2 s. Its `rawCommand('RT.ONCE', ...)` threw. It kept the connection, and then `SET NX` on a taken seat gave `true`, and each `GET` an earlier reply.

## Cause

If the first byte of a reply is late in `scan()` or `rawCommand()`, phpredis throws but keeps its socket. In `get()` or `set()` it drops it. Any slow server shows this, but a gateway holds replies through an outage, and its own commands need `rawCommand()`.

## What was tried

These were run with phpredis 5.3.7, against a small server that sends the bytes chosen, and stalls past the timeout.

| The gateway could | But phpredis then |
|---|---|
| Send a scan's first bytes early, up to any of four places before its cursor | Ends the scan in silence at three of them, and stays out of step at all four |
| Send the first byte early, if it is `:` or `$` | Returns `null` with no exception, which is worse |
| Send the first byte early, if it is `+` | Reconnects, as it should. But that byte says that the write was done, which is not yet known |
| Close or reset the connection after a late reply | Still reads that reply for the next command; or, after a reset, returns `false` for later commands with no exception |
| Close the connection in place of a late reply | Reconnects. But see below |

## Why no fix is possible

The last way needs to know what is late, and a client never tells its timeout. One that has given up sends exactly what one that is waiting sends: nothing, or another command, as in any pipeline. A guess such as 250 ms would break
other clients' connections at each fail-over, and still miss shorter timeouts. And a reply that left in time can be delayed on the network, or by a pause of the gateway, where no rule of the gateway reaches.

A later review, by reading, found no gap in this. Take two runs in which the gateway answers the first of two `rawCommand()`s at once, and in one of which the network holds that reply past the timeout. The gateway has done the same in both before it hears any more.
The reply must be one that `rawCommand()` accepts, and in the second run the next call reads those very bytes.

A third reader checked it against the source of phpredis 5.3.7, and agrees. `redis_read_reply_type` throws without dropping the socket, and the check before the next write takes unread bytes for a sign of health.
Nor is there a safe side to take in both runs. Whatever follows the reply, even a close after every command, can be delayed with it. And a reply cannot be tied to its command, since two calls of `rawCommand('SET', ..., 'NX')` accept the same bytes.
Only a gateway that never answered would be safe.

## Tests

`test_phpredis_keeps_its_place_after_its_read_timeout[keep]` is expected to fail. Its case `[close]` shows that the remedy works.

## Known issue

If phpredis's read timeout passes during `scan()` or `rawCommand()`, and the program keeps the connection, each later command gets the reply to the one before, so a taken seat can seem free. That is likely in any outage longer than the timeout.
The defect is phpredis's own. Call `close()` after every `RedisException`, and keep the read timeout well above the gateway's `--timeout`.
