# H19: `drain` counts dead machines, and can then neither finish nor be undone

**Status: fixed.** A drain is refused if it would take a live machine away and leave fewer than three.

## How it showed

Of four machines, one died and was repaired away. A drain of another was accepted, though only two would be left.

## Cause

The planner counted every server in the directory, and a dead one stays listed for an hour.

## Fix

A server counts as dead once it has been silent for `--repair-after`, or is silent and holds nothing. A planner that has just taken over first hears from every server that is up. A dead server can itself still be drained. A machine that dies after a drain was accepted still holds that drain up until another is added.

## Cost

None.

## Tests

`StuckDrain.IsRefusedIfOnlyTwoLiveMachinesWouldBeLeft` failed before the fix.

## Attempt to break it

Two reviews read the fix, and saw one gap: a planner that had just taken over knew of no dead server, and accepted the drain. `LateRequest.ToDrainDoesNotCountADeadMachineAfterAnElection` failed for that reason, and passes now that the planner waits.

That wait was reviewed by reading only. It ends by time alone, so a dead server cannot prolong it.
