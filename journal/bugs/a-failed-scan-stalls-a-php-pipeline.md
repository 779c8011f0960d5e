# A phpredis pipeline with a failed raw scan waits out its timeout

**Status: open.** It costs time. No answer is wrong.

## How it showed

Found by a tester of the connectors. `pipeline()->get()->rawCommand('SCAN', cursor)->get()`, with a cursor that the gateway did not know, threw only after PHP's socket timeout. phpredis kept its place afterwards.

## Cause

Such a scan [fails by closing the connection](L7-phpredis-after-a-failed-scan.md). This was traced with `strace`, on phpredis 5.3.7 and a real gateway, and agrees with phpredis's source.

1. `rawCommand()` finds the end of the stream in place of its reply. It raises an exception but keeps the socket (`redis_read_reply_type`), where `get()` would drop it.
2. `exec()` goes on to the next reply all the same. Before it reads, it sees that the socket is closed, and connects again (`redis_check_eof`).
3. It sends nothing there, and waits for its whole timeout. A `get()` then drops the socket, and the rest fail at once. Each further `rawCommand()` before that waits for a timeout of its own.

## What was tried

These were run with phpredis 5.3.7, against a small server that behaves as the gateway would. None is both safe and a cure, so the gateway is unchanged.

| The gateway could | The pipeline | But |
|---|---|---|
| Reset the connection | Still waits | |
| Send `-` and close | Throws at once | `scan()` ends in silence. With `rawCommand()`s behind the scan, PHP crashed |
| Send the error if a command has come behind the scan, since `scan()` is not allowed in a pipeline | Throws at once | A program whose `scan()` timed out sends the same bytes. Its next `scan()` ended in silence, or its `get()`s returned other keys' values. As things are, it throws and keeps its place |
| Send that error and then close | Throws at once, unless two `rawCommand()`s follow | That next `scan()` still ended in silence |
| Close in place of the reply before the scan | Throws at once only if that is for a call such as `get()` | A pipeline of `rawCommand()`s that ends with the scan, which throws at once now, then waits |
| Close a silent connection that comes from the same host just afterwards | Throws after about a second, unless it takes a connection from the pool of `pconnect()` | Nothing tells that connection from another program's. One client's bad cursors would close the new connections of all others on its host |

So no byte is safe to send. `scan()` ends in silence at anything but the start of a page, [half a page shifts node-redis](half-a-reply-shifts-node-redis.md), and [a malformed one passes for empty](ioredis-repeats-a-failed-scan.md#a-fix-that-was-undone).
Only the last way gave no wrong answer and no new wait, and it makes other programs pay for a wait that this one can avoid by its spelling.

## Tests

`test_phpredis_throws_at_once_at_a_raw_scan_that_fails[in a pipeline]` is expected to fail. `ConversationTest.AFailedScanEndsTheConnectionThoughNothingIsSentAndCommandsWait` forbids the ways that send something.

## Known issue

If a phpredis pipeline has `rawCommand('SCAN', ...)` before other commands, and that scan fails, the pipeline throws only after PHP's socket timeout, which is a minute by default, or after several if more `rawCommand()`s follow. That takes an outage, or a cursor that the gateway has forgotten.
No answer is wrong. Spell it `rawCommand('scan', ...)`, which gets an ordinary error reply, or keep scans out of pipelines.
