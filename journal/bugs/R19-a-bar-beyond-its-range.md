# R19: a restore barred request IDs outside its range

A restore's bar has exactly its range, and keeps that when keys move.

- **Found by** testers of backups and of related inputs.
- **How it showed.** Writes to other events were refused as too old.
- **Cause.** The bar ran to the end of the branch, and a move spread it over the slice.
- **Fix.** A slice carries each such bar by itself. A group that has more than 32 bars still joins neighbours.
- **Test.** `FencedJob.BarsItsDatesAtEveryStepOnItsKeysAndAtNoOtherKey`, `test_a_restored_range_bars_exactly_the_writes_that_name_its_keys`.
