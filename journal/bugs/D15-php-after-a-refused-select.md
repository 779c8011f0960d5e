# D15: after a refused `SELECT`, PHP took errors for empty answers

**Status: fixed.** Only what a client is decides whether a failed scan closes its connection. The database plays no part.

## How it showed

A tester of clients called `select(16)`, and then got `false` from `mget()` and an empty scan, with no exception. 0.7.0 did not have this.

## Cause

[D1](D1-writes-for-another-database.md)'s follow-up sent the error to every client that had asked for another database, to keep redis-cli from connecting again into database 0.

## Fix

That exception is deleted. redis-cli 7 begins with `COMMAND DOCS`, and so is known not to be phpredis.

## Test

`test_php_throws_at_a_refused_read_after_a_refused_select` fails without the fix. `test_a_client_of_database_1_changes_no_key` and the tester's script pass.

## The attempt to break it

It found [D18](D18-a-refused-mget-moves-a-client.md), since which such a connection is not closed.
