# F18: a start with old node stores threw away the log

**Status: fixed.** Entries that do not carry on from an old store go into quarantine, as those beyond a hole in the log and those of a vanished store already did.

**Found by** a tester of the core, who started all three servers with old copies of their folders `nodes`, as after a wrong mount, and then put the right ones back. After the rescue, every sale since the last checkpoint was gone.

**Cause.** `ReplayedLog::take_after` dropped those entries, and the shared log later released them.

**Fix.** `Host::keep_stranded` sets them aside first. They are deleted once the replica has caught up.

**Test.** `OldStores.CostNoEntryOfTheLogIfTheRightOnesComeBack`.
