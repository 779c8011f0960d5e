# T8: `reset-time` followed clocks that it had not checked

**Status: fixed.** It refuses while a server that others hear does not answer it. Its request also states the operator's time, and each home checks its members' clocks against that.

## How it showed

A tester of recovery cut the operator off from two servers whose clocks were an hour ahead. The third moved its groups an hour ahead, and they purged their retry records.

## Cause

The command skipped a server that did not answer, and the request carried no time.

## Test

`ResetTime.RefusesWhileARunningServerIsOutOfTheOperatorsReach` and `.FollowsNoClocksThatHaveJumpedSinceTheyWereChecked` failed before the fix. The tester's script passes.

## Cost

Just after a server's death the command waits for 2 s. An older command states no time, and is obeyed as before.
