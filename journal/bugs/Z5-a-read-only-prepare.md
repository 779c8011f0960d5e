# Z5: a read-only `prepare` was called an outage

**Status: fixed.** It is bad input, and nothing forbidden is sent.

## How it showed

A tester of roles ran `prepare` with read-only credentials. It waited out its timeout, and the servers closed its links.

## Cause

The library checked the role only for requests that change state, which a forecast does not.

## Fix

It checks forecasts too.

## Test

`test_a_reader_may_not_prepare` fails without the fix.
