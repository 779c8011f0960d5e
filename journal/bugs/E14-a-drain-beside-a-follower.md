# E14: `drain` gave up beside a follower

**Decision.** A drain waits for a retiring group only while that is on its way out.
One that has been empty for 5 s, and is kept for its watchers, has its replicas moved like any other. It is small by then.

## How it showed

A tester of recovery drained one of five servers while `backup --follow` ran. Nothing moved for 35 s, so the command exited with 4 after 30.

## Cause

`Retirement::is_going` gave a group 35 s from its last progress, though an empty one that has subscriptions makes none for minutes.

## Tests

`Resizing.ADrainDoesNotWaitForEmptyGroupsThatAreKeptForWatchers` fails without the fix. The tester's script passes.
