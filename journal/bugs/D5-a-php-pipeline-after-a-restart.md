# D5: `Roamtree\Redis` misread its first pipeline after a gateway's restart

**Status: fixed.** The subclass makes sure of its connection before a pipeline, and checks that the replies are in their places.

## How it showed

A tester of the gateway restarted it beside an idle PHP worker. A losing `SET NX` then read as true.

## Cause

phpredis forgets that it is in a pipeline when it connects again inside `exec()`.

## Fix

Each pipeline is preceded by an `ECHO`, and begins with another of a random word. If that word does not come first, `exec()` throws. That costs a round trip.

## Test

`test_a_php_pipeline_gets_its_own_replies_after_a_restart` fails with the former subclass. The tester's script passes.
