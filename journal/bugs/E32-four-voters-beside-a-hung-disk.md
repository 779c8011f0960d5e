# E32: `replicas 5` beside a hung disk left four voters for good

**Decision.** Where four voters would not survive a zone, the fourth gets its vote only once it and the fifth have both stored a [trial entry](E30-going-to-three-keeps-a-hung-disk.md), whether or not the fifth answers.
A server whose disk still hangs is no last resort for the planner, and [a request that needs it is refused](E31-a-drain-beside-a-hung-disk.md).
The cost is that a sound fourth copy does not vote until the fifth has been mended or replaced.

**Found by** a tester of the core. Of five servers in zones of 2, 2 and 1, one had a hung disk, and its replicas had been replaced. `replicas 5` was accepted. The loss of the other zone of two then stopped all 21 groups. Release 0.7.0 passed.

**Cause.** The fix of [E10](E10-probation-stopped-growth.md) let a group grow onto a server on probation, though its disk still hung. And `awaits_a_fifth` did not wait for a fifth that was silent, so a newcomer that died did the same.

A fifth that was demoted is still not waited for, since that group has had five voters. [The moment between the two promotions](E15-members.md) remains.

**Tests.** The three of `GrowingToFive` fail without the fix. The tester's script passes.
