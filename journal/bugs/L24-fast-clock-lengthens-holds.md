# L24: with one fast clock and one member down, a hold of 10 s lasted two hours

**Status: fixed.** A hold is refused if it would count from more than a minute beyond the group's time.

## How it showed

One member was down, and another started with its clock two hours ahead. A hold that was taken then was confirmed, and kept its seat for two hours.

## Cause

Of two clocks, a hold counts from the later, so that it cannot end early. Nothing bounded the difference.

## Fix

The group's time follows the earlier clock, and the hold's start may be at most a minute later. The outage `clocks_disagree` names the refusal.

## Cost

With one member down and the other two clocks over a minute apart, holds are refused. If the wrong clock is the slow one, that begins a minute after the group last logged the right time.
Within the minute a hold still lasts longer by the difference. Holds that exist still do not end until a slow clock is mended, since to end them by one clock could end them early.

## Tests

`DoubtfulTime.AFastClockMakesNoHoldLastLongWhileAnotherMemberIsDown` had its hold confirmed without the fix, once the jump had been followed. While the jump is ignored, it requires a hold to end on time. The original story now passes.

## Attempt to break it

By reading only, and nothing was found. The bound holds whichever of the two clocks is the home's, and whether the jump is ignored or followed. The refusal comes before the log, so it is never given for an attempt that took effect.
