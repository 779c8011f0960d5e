# L7: after a failed SCAN, phpredis ended its scan in silence, and returned other keys' values

**Status: fixed.** A scan that might have come from phpredis fails by closing the connection. phpredis then throws, and reconnects.

## How it showed

The gateway was restarted during a scan. The loop from phpredis's documentation ended after 100 of 300 keys, with no exception, and each later `GET` returned the value of the key before.
An outage did the same, and so did `HSCAN`.

## Cause

phpredis 5.3 reads only the first byte of an error in reply to a scan, and returns `false`, which also means the end. Redis hardly ever fails a scan. The gateway does so after every restart and in every outage.

## Fix

No error reply makes phpredis throw here, but a lost connection does. So `Pipeline::take_replies` sends nothing for the scan, and the connection ends.
(At first it sent a page that was cut short, which [put node-redis out of step](half-a-reply-shifts-node-redis.md).)
Earlier replies are still delivered, and commands that have not begun are not run.

That is done only where the client might be phpredis: the command is in capitals, over RESP2, with a cursor of 64 bits and options in pairs, and no other library has named itself. ioredis spells it in small letters, and so keeps getting the error.
That matters, since it would send the scan again after each reconnection, [as it still can](ioredis-repeats-a-failed-scan.md).

It also ends a limit that was admitted: with `--long-cursors`, phpredis used to stop after one page in silence, and now throws.

## Cost

redis-py and `redis-cli` cannot be told from phpredis. They report a lost connection in place of the error's text, half a second later.

## Tests

`test_phpredis_notices_that_a_scan_failed_and_keeps_its_place`, for a restart, an outage, `HSCAN` and long cursors. Without the fix all four end in silence, and the values are shifted.
`test_redis_py_notices_that_a_scan_failed`, and two cases of `ConversationTest`. The original reproduction now passes.

## Replaced tests

The test of a cursor at another gateway, in `test_gateway_commands.py`, required an error reply to `SCAN` in capitals, which is the cause of this bug. It now requires that error for `scan`, and a close with nothing sent for `SCAN`.

## Attempt to break it

Nothing was found, by reading: errors at planning, before `AUTH`, at a stop and behind a refused command all close the connection. A write that followed the scan in a pipeline could have begun, and then ran with no reply. [It now waits](write-behind-a-failed-scan.md).

The replaced test was wrong, since it required the reply that causes this bug. Its first replacement was as strict: it required the same text in both spellings.
