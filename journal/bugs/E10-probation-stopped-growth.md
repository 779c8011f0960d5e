# E10: `replicas 5` stood still after a disk had hung and recovered

**Decision.** Probation is a preference among servers, and never a reason to leave a group short.
A group that has nowhere else to grow takes a server on probation, and one that has such a member grows like any other.
So the planner can do all that its objections accept, and there is no wait for `status` to explain.

## How it showed

A tester under load hung one of five disks for 40 s. Afterwards `status` said healthy, but `replicas 5` changed nothing for five minutes, and exited with 4.

## Cause

The objections counted a server on probation as usable, and the planner's layout counted it as absent.

## Tests

`FailedOfThree.GroupsGrowOntoAServerOnProbationIfThereIsNoOther` fails without the fix. The tester's script passes.
