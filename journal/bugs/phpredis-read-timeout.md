# After its read timeout, phpredis takes a late reply for the next command's

**Status: a stated condition.** The defect is in phpredis 5.3, and nothing that a gateway sends can mend it. The project installs a subclass, `Roamtree\Redis`, that closes the connection after an exception.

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

A fourth reading agrees. The argument needs only that the network may delay a reply, and a paused gateway shows it on real processes.

## The subclass

Every method of phpredis 5.3.7 was called against a server that answers late. 23 kept the connection, among them `ping()`, `client()` and `command()`, and not only the two that were known.

| Tried | Result |
|---|---|
| Override the seven such methods that a gateway serves, and `close()` after an exception | Failed with a password. If phpredis has dropped the connection, `close()` first opens another and sends `AUTH`. When that times out, the connection stays, and `get()` later returned `+OK`. Two plain `get()`s in a row do the same to phpredis itself |
| Guard every method, and send nothing until a `close()` has succeeded | Kept its place in all 29 cases. Chosen |
| A wrapper with `__call` | Not built. It would not be a `Redis`, which frameworks ask for |

The overrides are made by reflection, since their return types differ between versions of phpredis. That costs 1.3 ms for each `require`, on a busy machine. Only 5.3.7 was tried.

## Tests

`test_the_subclass_keeps_its_place_after_a_read_timeout` shows both faults in phpredis, and that the subclass has neither. It replaces `test_phpredis_keeps_its_place_after_its_read_timeout`, which was expected to fail.

## Known issue

If phpredis's read timeout passes and the program keeps the connection, each later command may get the reply to the one before. Use `Roamtree\Redis`.
