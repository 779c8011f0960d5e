# Z9: `roamtree --credentials DIR up` served without TLS

**Status: fixed.** It is refused, as the flag is after the command's name.

## How it showed

A tester of [Z7](Z7-a-server-ignores-its-credentials.md)'s fix started a cluster so, and wrote to it with no credentials.

## Cause

`up` has no such flag, and never read the general one.

## Fix

`up` names `--tls` instead. The other commands without that flag open no link, so they still take it, for the sake of aliases.

## Test

`test_up_refuses_credentials_before_its_name_too` fails without the fix.
