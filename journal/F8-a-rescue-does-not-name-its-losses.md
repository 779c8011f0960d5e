# F8: a rescue does not name what it loses

**Decision.** A trial asks the older sound replica which keys it holds, and counts on it for those alone. One of 0.7.0 does not answer, and counts for none.
If the base lacks entries that the group is known to have had, all its keys are `STALE`.

A tester of the operator's tools saw a trial name no loss, and the real run lose 63 keys: the trial cleared its losses whenever a sound replica existed.
A tester of disks saw keys go back with no mark: the missing entries were named only by their numbers.

Tests: `Salvage.ATrialNamesTheKeysThatAnOlderSoundCopyNeverHad` and `BadStart.EntriesThatAreOnNoDiskMakeAllTheGroupsKeysStale`.
