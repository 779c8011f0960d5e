# `status` said NOT SERVING ALL KEYS while every key was served

**Status: fixed.** A new group that is still starting, and holds no keys, counts only as under-replicated.

## How it showed

Found by a tester of the core. A server was killed within a second of joining. Its new groups could not start without it, and for as long as it was away `status` said that some keys were not served.

## Cause

`status` wanted every group to be founded and led. `rescue` asked the same before it would look for keys with two owners.

## Fix

Both leave out a group that is not founded and has no branch, as `verify` already did. That costs nothing.

## Tests

`StatusTest.ANewGroupThatWaitsForAMemberKeepsNoKeyFromBeingServed`.

## Attempt to break it

Another tester found nothing. In four runs with four unfounded groups, `serving` agreed with real reads after the newcomer's death, after two more deaths, after a rescue and after a restart.
