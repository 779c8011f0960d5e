# E20: an overruled `replicas` waited for nothing

**Decision.** The planner's answer names a version of the directory that has the wanted number.
If the command then sees a later version with another number, it says so at once, and exits with 1.
That is not 3 or 4, on which a script would run it again and undo the other operator's change.

## How it showed

A tester ran `replicas 3` while `replicas 5` waited. The first waited out its timeout, and advised running it again.

## Cause

The command ignored every directory with another number, since it could not tell an older one from a newer.

## Tests

`FailedOfThree.AChangeOfReplicasThatIsOverruledSaysSo` fails without the fix. The tester's script passes.
