# D6: after a very long pipeline, PHP was told "OK" for a taken seat

**Status: fixed.** The subclass throws, and closes the connection, whenever a write to it has failed.

## How it showed

A tester of the gateway loaded 150,000 seats in one pipeline. Every later command got one of its replies.

## Cause

PHP's write timed out. phpredis then returns false, and keeps a connection with unread replies.

## Fix

`send` turns PHP's notice into an exception. Over TLS there is no notice, so a false that took the whole timeout counts too.

## Test

`test_php_keeps_its_place_after_a_pipeline_that_it_could_not_send` fails with the former subclass. The tester's script passes.
