# ioredis sent a failed scan again without end

**Status: partly fixed.** An ioredis that names itself, as 5.9 does by default, gets the error. One that does not still repeats a scan that its program has spelt in capitals.

## How it showed

Found by a tester of the clients, and caused by the fix of [L7](L7-phpredis-after-a-failed-scan.md). `redis.call('SCAN', cursor)` with a forgotten cursor made 150 connections in 8 s, and no other command of that client was answered. No answer was wrong.

## Cause

Such a scan might be phpredis's, so it fails by closing the connection. ioredis connects again, and sends its unanswered commands again.

## Fix

A connection that [has named its library](half-a-reply-shifts-node-redis.md) gets the error. That costs nothing.

An ioredis with no name sends only what a PHP program can send too. Its `info` in small letters is a strong hint, but a wrong guess would give that program other keys' values, which is worse than a client that waits. For the same reason the fix of L7 stays.

## A fix that was undone

For a time the gateway took that hint, and ended a rejected scan with a malformed page, at which ioredis gives up. It worked for ioredis 5 and 6 in 24 cases.
But a tester found that phpredis's `rawCommand('SCAN')` took that page for an empty one, and it left a node-redis 4 that had sent `info` with no more answers. A wrong answer is worse than the wait, so it was undone.

## What was rejected

These were reasoned through, and not run.

| For a connection with no hint at all | Why not |
|---|---|
| The same page | Every nameless node-redis 4 would hang |
| An error in place of a key, in a page that is whole | phpredis throws, but others take the error for a key |
| Begin the scan again at a forgotten cursor | A scan must have no duplicates |
| Cursors that survive a restart | [They do not fit in 64 bits](../scan-cursors.md), or make a scan a write. `--long-cursors` gives them to those who can use them. A scan can also be rejected for its options |

## Tests

`test_ioredis_is_told_that_a_scan_in_capitals_failed[named]` fails without the fix. Its case `[nameless]` is expected to fail. `test_phpredis_throws_at_once_at_a_raw_scan_that_fails[after info]` failed with the fix that was undone.

## Known issue

If ioredis does not send `CLIENT SETINFO` (it is old, or `disableClientInfo` is set), and the program writes `call('SCAN', ...)` in capitals, then a scan that cannot succeed is sent again twice a second for ever, and that client's other commands wait.
That takes a cursor that the gateway has forgotten, as after a restart. No answer is wrong. Use `scan()` or `scanStream()`, or let ioredis name itself.
