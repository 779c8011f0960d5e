# H19: `drain` counts dead machines, and can then neither finish nor be undone

**Status: open.** No fix has been tried yet.

## How it showed

Of four machines, one died and was repaired away. A drain of another was accepted, though only two would be left.

## Cause

The planner counts every server in the directory, and a dead one stays listed for an hour.

## Tests

`StuckDrain.IsRefusedIfOnlyTwoLiveMachinesWouldBeLeft`, in `tools/sim/stuck_repair_test.cc`, is expected to fail.

## Known issue

For an hour after a machine has died, `drain` still counts it, and may accept a drain that would leave only two machines. That drain never ends, and no data is lost. Add a machine to let it finish.
