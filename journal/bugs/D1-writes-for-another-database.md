# D1: writes for database 1 went to the real keys

**Status: fixed.** After a refused `SELECT`, a connection uses no key until a `SELECT 0` has run.

## How it showed

A tester of the gateway gave ioredis `db: 1`, and redis-cli `-n 1`. Both ignored the refusal, and replaced and deleted keys of database 0.

## Cause

The gateway refused the command, and forgot what the client had asked for.

## Fix

`Context::wants_other_database` is set by any `SELECT` of another database, whatever it is refused for, and `check_access` refuses every command on keys meanwhile.

## Test

`test_a_client_of_database_1_changes_no_key` fails on 0.7.0. `ConversationTest.AfterARefusedSelect…` has the rules. Two older tests used keys after a refused `SELECT`, and now send `SELECT 0` first. The tester's script passes.

## The attempt to break it

After `SELECT 1`, a refused `MGET` closed the connection, in case it was phpredis's. redis-cli then connected again, into database 0, and deleted a key. redis-cli now gets the error instead ([D15](D15-php-after-a-refused-select.md)).
