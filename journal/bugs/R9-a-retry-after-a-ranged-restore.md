# R9: a retry ran twice after a range was restored

The date of a caller's ID is noted by every group that has a part in the write.
A restore's bar is checked at every key that a write names. A retry record still wins.

- **Found by** the tester who checked a record of calls.
- **How it showed.** An `atomic` whose first key lay outside the restored range ran again.
- **Cause.** Dates were noted and checked only at a write's first key.
- **Fix.** A PREPARE carries the date. If it is barred, the decision is logged as a refusal, so that it meets any retry record first. A backup of a range that was made below level 7 may lack such dates.
- **Test.** `test_a_restored_range_bars_exactly_the_writes_that_name_its_keys`, `FencedJob.BarsItsDatesAtEveryStepOnItsKeysAndAtNoOtherKey`.
- **Tried, and left.** Barring all keys would have made [R19](R19-a-bar-beyond-its-range.md) worse.
