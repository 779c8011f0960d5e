# V17: quiet groups' old changes ended a fresh token

**Status: fixed.** A server whose streams are full drops the oldest changes, whichever group has them.

## How it showed

A tester of the promises watched 90 MiB of changes over many groups, took a token, and changed one key by 10 MiB. The token was too old.

## Cause

`trim_streams` dropped from the longest stream, so a busy group kept only an equal share.

## Fix

Each block notes its last append, by one count for the process.

## Test

`WatchStory.OldChangesOfOtherGroupsEndNoFreshToken` fails without the fix.
