# D18: a refused `MGET` moved a client of another database to database 0

**Status: fixed.** A connection that has asked for another database is never closed for a refusal. It gets a list of errors instead.

## How it showed

A tester of [D15](D15-php-after-a-refused-select.md)'s fix called `select`, `mget` and `del` from redis-py 4 and phpredis. The real key was deleted.

## Cause

That fix closed such a connection again, so that phpredis would throw. The libraries then opened another.

## Fix

phpredis hides an error in place of a list, but throws at one inside it, and keeps its place. Other libraries raise those errors, or return them as error objects.
An empty answer was rejected: after `select(16)` has returned `false`, a program expects database 0.

## Test

`test_a_refused_read_does_not_move_a_client_to_database_0` fails without the fix.
