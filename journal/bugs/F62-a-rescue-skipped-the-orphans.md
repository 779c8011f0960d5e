# F62: a rescue sometimes skipped the orphans

**Status: fixed.**

**Found by** a tester of rescues. Where group 1 had to begin again empty, the same disks gave every row in most rescues, and none in 2 of 37. The keys were named as `LOST`. With 100 ms for each sync of the log, it happened every time.

**Cause.** Such a group begins at the oldest feature level, and its leader raises it a moment later. The command kept the group's first frozen answer. If that came before the rise, it said that the group takes no refills, and no orphan was read.

**Fix.** If the directory is at level 7 or later, the command accepts no frozen answer from a group below it, and asks again. That also keeps a settlement from reaching a group that is too old to bar request IDs. It costs the wait for one entry. No format or message changes.

**Test.** `UnrecordedLeaves.AreSoughtThoughTheGroupIsSlowToReachTheFeatureLevel`.
