# F8: a rescue does not name what it loses

**Decision.** A trial asks the older sound replica which keys it holds, and counts on it for those alone. One of 0.7.0 does not answer, and counts for none.
If the base lacks entries that the group is known to have had, all its keys are `STALE`.

A tester of the operator's tools saw a trial name no loss, and the real run lose 63 keys: the trial cleared its losses whenever a sound replica existed.
A tester of disks saw keys go back with no mark: the missing entries were named only by their numbers.

Tests: `Salvage.ATrialNamesTheKeysThatAnOlderSoundCopyNeverHad` and `BadStart.EntriesThatAreOnNoDiskMakeAllTheGroupsKeysStale`.

## The first fix ignored the log

A tester of rescues saw a trial name a loss that the real run did not have. The sound replica answered from its applied state, and after a restart with no leader that is its checkpoint. The converse hid a real loss.
Now it follows the seals, ends of moves and adoptions in the rest of its log. It does not foresee that one of those adoptions is refused for want of room, or because the group is closed.

Test: `Salvage.ATrialFollowsTheMovesInTheLogOfAnOlderSoundCopy`, in both directions.
