# Y6: `certs` commands that ran at once made credentials of different authorities

**Status: fixed.** One command at a time works in a folder of certificates, and none signs with a key that is not its authority's.

## How it showed

A tester of the operator's tools made three roles' credentials in parallel in a new folder. All exited with 0, and the holders could not talk to each other.

## Cause

Each found no authority, made one, and replaced the others' key and certificate separately.

## Fix

`certs` takes the lock that `up` has, `lock_directory`. `issue_credentials` compares the authority's key with its certificate.

## Test

The last two tests of `tests/test_command_line.py` fail on 0.7.0. The tester's script passes.
