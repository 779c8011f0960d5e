# L23: after a pause, a right request ID was rejected as bad input

**Status: fixed.** A write waits if its ID is too new for the time that its entry would be judged by, but not for the home's own clock.

## How it showed

With every clock right, a home woke from a pause of over a second, in a group that had logged nothing for ten minutes. The waiting writes ended in "The request ID is dated in the future", which no caller retries.

## Cause

In its first turn the home had heard from nobody lately, so it stamped its entries with no time. Their IDs were judged by the last time that the group had logged.

## Fix

`Writer::may_log` compares the ID's date with both times. It does not look for a missing stamp, so a stale one is covered too. The home's own clock is the one that it uses for holds that are about to end:
it is corrected if a round trip has proved it fast, so an ID that really is from the future is still rejected.

## Cost

Such a write waits for the next heartbeat's answer.

## Tests

`RightId.IsNotBadInputAtAHomeThatWakesFromAPause` had 20 of its 20 writes rejected without the fix. The original story now passes.

## Attempt to break it

By reading only, and nothing was found. The cases were a home whose own clock is fast, members whose clocks are still starting, and barred dates. Each ends in a wait or in the same rejection as before.
