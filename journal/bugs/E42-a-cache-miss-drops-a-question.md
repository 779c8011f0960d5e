# E42: a cache miss drops a question about a retired group's keys

**Status: fixed**, with three more faults of its kind. All have shown only in the simulator, with a cache of 1 KiB or none.

**Found by** [new seeds](../measurements/seeds-of-0.9.0.md): `passing-faults` 95003103. Keys that were sealed for a group which then retired were refused until the run ended.

**Cause.** `Receiver::tell_fate` drops the question if a node is not in memory, and the cache had evicted that node again before each repeat.
The pager keeps a loaded node only for an operation that is retried in the next turn, or that has called `note_abandoned_wait`. This did neither.

**Fix.** Every reader of a group's nodes was checked against that rule. Four broke it:

| Reader | With no cache | Now |
|---|---|---|
| `Receiver::tell_fate` | Sealed keys stayed refused | `fate_of` calls `note_abandoned_wait` |
| `tell_fate_without_leader` | The same, while group 0 had no leader | The same |
| `tell_ownership`, for group 0's routes | A rescue never finished, and no keys could move | It calls `note_abandoned_wait` |
| `Repacker` | Its step, taken again after 25 ms, never found its leaves, so no pages were freed | It takes the step again in the turn after a load |

The rest either retry in that turn, or have another way: a read whose mirror is left out of a check is shipped. The plan's survey also skips a leaf that is not in memory. That costs it a sample, or the joining of a sliver, and was left as it is.

**Tests.** `RetirementWithoutACache.*`, `RetirementAndRescue.GroupZeroTellsItsRoutesWithoutACache` and `ThinnedLeaves.ArePackedWithoutACache`. Each fails without the fix. The seed passes.

**Cost.** After such a question has missed, a cache of less than 16 MiB may grow to that for 5 s. No format or message changes.
