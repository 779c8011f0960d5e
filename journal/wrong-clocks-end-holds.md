# wrong-clocks: holds end early if most of a group's clocks stay wrong

**Status: open.** An expiry is a wall-clock time. If most of a group's clocks move ahead, and stay there, the holds that were taken before end sooner by as much. No fix was tried.

## How it shows

- Two of three clocks jump ahead and stay so for ten minutes, or are ahead when all servers start together.
- Most clocks are slow when a hold is taken, as after a start of all servers with no time daemon, and are then corrected.

## Cause

The servers see the same when their machines were paused together with their clocks, and the holds' time really has passed. After a start of all servers there is no other time to be had, so that case cannot be fixed.

## Fixes that are left

A lasting jump could wait for the operator, as it does with a very long `--clock-jump-wait`. But then a true correction stops new holds until somebody runs `roamtree reset-time`.
Or a group could log each leap that it follows, and move its holds' ends by as much. That changes what an expiry time means in rows, slices, loads and replies.

## Tests

`DoubtfulTime.KnownIssueALastingJumpOfMostClocksEndsHoldsEarly` is expected to fail.

## Known issue

If two of a group's three clocks move ahead and stay there for ten minutes, or are ahead when all servers start together, the holds taken before then end early by as much, and their seats can be sold again.
This is unlikely with a time daemon that sets the clock before the server starts. Correct a jump as soon as `status` names it, or set a long `--clock-jump-wait` and confirm true corrections with `roamtree reset-time`.
