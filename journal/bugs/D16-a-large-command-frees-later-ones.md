# D16: after a large command, writes for database 1 reached the real keys

**Status: fixed.** After a refused `SELECT`, or within a transaction, a command that is beyond the limits is skipped, and the connection stays.

## How it showed

A tester of clients gave redis-cli `SELECT 1`, a `SET` of 1.2 MB, and a `DEL`. The real key was deleted. The same happened after `MULTI`.

## Cause

The gateway closed the connection, and with it forgot that nothing was to be run. redis-cli opened another, and went on.

## Fix

`RequestReader::skip_command` throws the rest away as it comes, so the bound on memory holds.

## Test

`test_a_command_that_is_too_large_does_not_free_later_ones_to_run` fails without the fix. `RequestReader.KeepsItsPlaceAfterASkippedCommand` has the framing.

## What remains

If the connection is lost in another way, as when the gateway restarts, redis-cli goes on in database 0, having printed both errors. Its new connection carries no sign of the old one. It does the same after Redis has refused a `SELECT`.
