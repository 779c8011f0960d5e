# D12: two libraries hid the gateway's refusals

**Status: fixed.** [Transactions and scripts](../gateway-transactions.md) now run, so both refusals are gone. `tests/test_redis_libraries.py` has both libraries. What follows tells of the code before that.

## How it showed

A tester of leads kept PHP's sessions at a gateway, with locking. From the second request on, each was reported as saved and was not. Keyv's `setMany` stored nothing, and `hasMany` called a present key absent.

## Cause

phpredis takes the lock with `SET NX`, and releases it by a script, which is refused. Keyv sends a `MULTI`.

## Fix

`check_session_lock` refuses a `SET NX` that may be phpredis's, whose key ends in `_LOCK` and whose value ends in a bar and a number.

For Keyv, its source was read (@keyv/redis 5.1.6). One `catch` surrounds each call, for errors and lost connections alike, and throws only with `throwOnErrors` or if the first connection fails.
Keyv does not name itself, so it cannot be refused then. The only fix is to run transactions, which is a feature.

## Test

`test_a_locked_php_session_fails_at_its_start` fails without the fix. It replaces the tester's script, whose PHP now ends with that exception. Keyv's script is in tests/open_bugs.
