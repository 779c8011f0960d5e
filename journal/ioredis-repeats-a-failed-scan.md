# ioredis sent a failed scan again without end

**Status: partly fixed.** An ioredis that names itself, as 5.9 does by default, gets the error. One that does not gets a protocol error, unless its ready check is turned off too.

## How it showed

Found by a tester of the clients, and caused by the fix of [L7](L7-phpredis-after-a-failed-scan.md). `redis.call('SCAN', cursor)` with a forgotten cursor made 150 connections in 8 s, and no other command of that client was answered. No answer was wrong.

## Cause

Such a scan might be phpredis's, so it fails by closing the connection. ioredis connects again, and sends its unanswered commands again.

## Fix

A connection that [has named its library](half-a-reply-shifts-node-redis.md) gets the error.

An ioredis with no name sends only what a PHP program can send too. Its ready check, `info` in small letters, is only a hint, so what follows from it must be safe for every client.
If a scan is rejected on such a connection, the gateway sends a page whose first key is malformed, and then closes. ioredis fails the command, and does not send it again. phpredis's `scan()` and redis-py throw, and keep their place.
node-redis 4 carries an unfinished page over to its next connection, so the page's length is written in a way that it reads as too great ever to be filled.

## Cost

That ioredis reports a protocol error, and the reason is only in the error's `buffer`. Its commands that were waiting behind the scan fail too, and are not run.
A node-redis 4 that has not named itself, and whose program has sent `info` in small letters, gets no more answers after a rejected scan. It gets no wrong one.
If a PHP program has sent that too, `rawCommand('SCAN', ...)` takes the page for an empty one, and its next two calls throw. The page's cursor is 1, which no later scan accepts, so the scan never seems complete.

## What was rejected

These were reasoned through, and not run.

| For a connection with no hint at all | Why not |
|---|---|
| The same page | Every nameless node-redis 4 would hang |
| An error in place of a key, in a page that is whole | phpredis throws, but others take the error for a key |
| Begin the scan again at a forgotten cursor | A scan must have no duplicates |
| Cursors that survive a restart | [They do not fit in 64 bits](scan-cursors.md), or make a scan a write. `--long-cursors` gives them to those who can use them. A scan can also be rejected for its options |

## Tests

`test_ioredis_is_told_that_a_scan_in_capitals_failed` fails without the fix in its cases `named` and `nameless`. Its case `silent` is expected to fail.
`test_node_redis_gets_no_wrong_value_if_it_is_taken_for_ioredis` and `test_nor_do_phpredis_and_redis_py` try a wrong guess. `test_phpredis_throws_at_once_at_a_raw_scan_that_fails[after info]` is expected to fail.

## Replaced tests

The case `nameless` was expected to fail, and asked for the error's own text, which no reply that is safe for phpredis can give. It now asks for a protocol error, and for right answers afterwards.
`gateway_fuzz` allows that one page as the last bytes of a connection that has sent `info`.

## Attempt to break it

A tester tried it on real processes. Nameless ioredis 5 and 6 ended the scan and gave no wrong value in 24 cases (pipelines, bursts, HSCAN). phpredis gave no wrong value in 28 cases, though `rawCommand('SCAN')` takes the page for an empty one, and a pipeline with it waits out the socket's timeout.

## Known issue

If ioredis sends neither `CLIENT SETINFO` (it is old, or `disableClientInfo` is set) nor its ready check (`enableReadyCheck` is false), and the program writes `call('SCAN', ...)` in capitals, then a scan that cannot succeed is sent again twice a second for ever, and that client's other commands wait.
That takes a cursor that the gateway has forgotten, as after a restart. No answer is wrong. Use `scan()` or `scanStream()`, or leave either option at its default.

If a PHP program has sent `rawCommand('info')` in small letters, a `rawCommand('SCAN', ...)` that is rejected returns an empty page, and the next two calls throw in its place. The scan never seems complete. Use `info()` or `scan()`.
