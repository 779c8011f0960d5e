# In an outage, phpredis's `mget()` made a sold seat look free

**Status: fixed.** A refused `MGET` that might have come from phpredis closes the connection, so that phpredis throws. [Later](a-true-answer-or-one-that-throws.md), those with bad keys or many were answered, and every other failure closed it too.

## How it showed

Found by a tester of the connectors, nine times in 150 s of ordinary faults. `mget()` returned `false` with no exception, so `isset($redis->mget([$seat])[0])` said that the key was absent. Fifteen other calls all threw.

## Cause

phpredis 5.3 returns `false` for any error in reply to `MGET`. Redis never refuses one for a passing reason, but a gateway does in every outage.

## Fix

As for [a scan](L7-phpredis-after-a-failed-scan.md): if the command is in capitals, over RESP2, and no other library has named itself, the gateway sends nothing in place of `REFUSED`, and closes the connection half a second later.
Other errors, which are the caller's own, are sent as before. A client that sends the command again after each close therefore stops once the outage ends.

## Cost

redis-py, `redis-cli` and other nameless clients report a lost connection in place of `REFUSED`. Commands that waited behind it are not run, and get no reply. Where commands may overlap, a write waits for the reply to such an `MGET` before it.

## Tests

`test_phpredis_throws_if_its_mget_is_refused` fails without the fix, alone and in a pipeline.

## Replaced tests

`gateway_fuzz` allowed only a scan to end a connection with no reply, and now allows `MGET` too.

Somebody who did not write that change has checked it. **It allowed more than the fix needs:** any `MGET` could end the connection once any call had failed in any way, and the fuzzer seldom spelt one in capitals.
It now sends them often, and requires that this `MGET` was refused, or made no call and came after a command that was refused or left in doubt.
With a planted bug that closes at an `MGET`'s own `ERR`, it failed within 6,000 inputs, on one that the earlier rule accepts. It passed 180,000 without the bug.
`ConversationTest.AnMgetEndsTheConnectionOnlyIfItIsRefusedAndMayComeFromPhpredis` covers RESP3 and named libraries, which the fuzzer does not judge.

## Attempt to break it

A tester tried it on real processes. In an outage all 16 cases (alone, six pipelines, RedisArray; two read timeouts) threw within a second and stayed in step. Before the fix ten returned false.

Somebody who did not write the fuzzer's new rule has read it. It accepts only what the earlier rule did, and less.

## An attempt that failed

Another tester found that `mget()` also returns `false` for the caller's own errors, which Redis does not have: over 1,024 keys, or one that is empty or too long.
The gateway was changed to close the connection at those too, and phpredis then threw. But such a command can never succeed. A nameless ioredis that sent it with `call('MGET', ...)` made 15 connections in 8 s and never got an answer,
as with [a failed scan](ioredis-repeats-a-failed-scan.md). Every nameless client would also lose the error that says what is wrong. The change was not kept.
