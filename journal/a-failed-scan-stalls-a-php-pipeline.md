# A phpredis pipeline with a failed raw scan waits out its timeout

**Status: open.** It costs time. No answer is wrong.

## How it showed

Found by a tester of the connectors. `pipeline()->get()->rawCommand('SCAN', cursor)->get()`, with a cursor that the gateway did not know, threw only after PHP's socket timeout. phpredis kept its place afterwards.

## Cause

Such a scan [fails by closing the connection](L7-phpredis-after-a-failed-scan.md). It seems that phpredis then connects again for the pipeline's next reply, and waits there, as it does [when a close comes early](half-a-reply-shifts-node-redis.md). That was not traced.

## Fix

None was tried. The gateway cannot tell this scan from that of `scan()`, for which an error reply is unsafe.

## Tests

`test_phpredis_throws_at_once_at_a_raw_scan_that_fails[in a pipeline]` is expected to fail.

## Known issue

If a phpredis pipeline has `rawCommand('SCAN', ...)` before other commands, and that scan fails, the pipeline throws only after PHP's socket timeout, which is a minute by default. That takes an outage, or a cursor that the gateway has forgotten.
No answer is wrong. Spell it `rawCommand('scan', ...)`, which gets an ordinary error reply, or keep scans out of pipelines.
