# Z7: `roamtree --credentials DIR serve` served without TLS

**Status: fixed.** A flag before the command's name counts as the command's own.

## How it showed

A tester of the operator's tools started three servers so, on loopback. A caller with no credentials founded the cluster, and wrote to it.

## Cause

`serve` has a `--credentials` of its own, and never read the general one.

## Fix

That of [D13](D13-a-gateway-serves-the-files-cluster.md).

## Test

`test_a_flag_before_the_command_overrides_the_settings` in `tests/test_command_line.py` fails on 0.7.0. The tester's script passes.
