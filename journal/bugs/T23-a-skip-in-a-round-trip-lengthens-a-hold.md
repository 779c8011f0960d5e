# T23: a skip of the home's clock during a call lengthened its hold

**Status: fixed.** A round trip that is longer than the one before bears the home's vote out no further than that one did.

## How it showed

A tester of the core made the home's monotonic clock skip by 0.2 to 0.7 s just after an insert began, over a round trip of 20 ms. 11 of 100 holds lasted up to 0.6 s too long. [T14](T14-a-skip-lengthens-a-new-hold.md) had guessed at it.

## Cause

The skip made the confirming round trip seem long. So the followers' votes seemed uncertain enough to agree with the home's, which dated the hold.

## Fix

`PeerClock` compares each round trip with the last that ended before it began, since all that are under way share a skip. The difference is taken off what the vote can support. The hold then waits for the next packet, which shows either a slow network or a stray clock.
To go by the shortest round trip of the last second was rejected: no hold could be dated for a second after the network had slowed.

## Test

`RacingClock.NorOneWhoseRoundTripItSkipsIn` failed before the fix.

## Cost, and what is left

If the answers of all followers are suddenly over 40 ms slower, a new hold waits for another round trip or heartbeat. A clock that skips alike in two round trips in a row looks just like a slow network.
