# E34: a drain stood still after another disk had hung and recovered

**Decision.** A drain uses a server on probation if there is no other, by the same rule as [E33](E33-a-zone-stayed-crowded.md). The draining server keeps its vote until that one has stored the copy.
A stalled replica has no such last resort, or it would pass back and forth between two bad servers.

**Found by** a tester of the core. One disk of four hung for 45 s and recovered. A drain of another server was accepted, moved nothing, and pointed to `status`, which said healthy.

**Cause.** The objections counted a server on probation as usable, and the planner's layout did not.

**Test.** `OneToSpare.ADrainUsesAServerOnProbationIfThereIsNoOther` fails without the fix. The tester's script passes.
