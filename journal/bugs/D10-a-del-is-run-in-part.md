# D10: a `DEL` beyond the gateway's prefixes was run in part

**Status: fixed.** A write's keys are all checked before any is written.

## How it showed

A tester of roles deleted an allowed key and a forbidden one together. The answer was `NOPERM`, and the first was gone.

## Cause

Only the servers checked, each key by itself.

## Fix

`check_prefixes` in `gateway/commands.cc`.

## Test

`test_a_gateway_keeps_to_its_prefixes_and_admits_no_client_that_has_some` has the case, and fails on 0.7.0. The tester's script passes.
