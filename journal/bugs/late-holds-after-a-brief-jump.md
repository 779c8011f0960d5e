# Late holds: those that were taken during a brief jump of the clocks lasted up to a minute too long

**Status: fixed.** A hold counts from the time that the servers go by, whatever jump they are ignoring. If they follow that jump later, [the group moves the hold's end](wrong-clocks-end-holds.md).

## How it showed

Found by [the check of the promises](../measurements/promises.md). Three clocks were 60 s ahead for 2.8 s, and holds that were taken meanwhile were seen up to 58 s after their time. That broke G1, G25 and G27 to G30.
It was also found by a tester of the core: with all clocks 55 s ahead for 2 s, a hold of 1 s refused inserts for 56 s.

## Cause

The first fix of [L9](L9-hold-after-a-correction.md). A server cannot tell a brief jump from a correction, so that fix dated a new hold by the later of the two times, or refused it if they were over a minute apart.

## Fix

That rule is gone. The choice between the two times is now made when the jump is followed or ends, and no longer when the hold is taken.

## Cost

That of [the leap](wrong-clocks-end-holds.md#cost). A group that is still below feature level 3 logs no leap, and so [refuses holds](L9-hold-after-a-correction.md#cost) while a jump ahead is ignored.

## Tests

Without the fix, `DoubtfulTime.AHoldTakenDuringABriefJumpEndsOnTime` finds its hold late. `WrongTime.ABriefJumpIsHarmlessThoughTheHomeDiesInIt` and `test_a_brief_jump_is_harmless` are again as they were in 0.3.0, and had their holds refused.
The simulator's `brief-jumps` holds every answer to the promises for right clocks.

## Attempt to break it

In jumps of 55 s, 60 s and an hour either way, some with restarts of the home, none of 296 holds was refused, or ended early or late. Each end was found by a rival who tried to take the seat ten times a second.
