# E13: one long reboot closed the way back from an upgrade

**Decision.** A server that is down holds the feature level back until it returns or is drained, and is not forgotten while it does.
A rise cannot be undone, so it takes the operator's word to give such a server up. `status` names it, and says to drain it.
The cost is that an upgrade beside a dead server needs that one command to finish.

## How it showed

A tester of recovery held an upgrade back with `--feature-level` on one server, and stopped that one for 45 s. The level rose, and the old program refused every directory.

## Cause

Only servers that held replicas were waited for, and a repair takes those away after 30 s.

## Tests

`FeatureLevelStory.SoDoesOneThatHasBeenReplacedUntilItIsDrained` fails without the fix. The tester's script passes.

## What was not chosen

The directory could say which servers have the flag. But it would have to say so below the new level, where an older program keeps the unknown field and then refuses that directory in a rescue. A planner's memory does not outlast a restart.
