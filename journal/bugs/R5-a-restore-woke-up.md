# R5: a restore that was given up undid later sales

Every run of a restore has a fence, and one that has been superseded exits with code 2.
So does one that finds that a later one claimed its keys while it was checking its files. See [the jobs of restores](../restore-jobs.md).

- **Found by** a tester who followed up leads.
- **How it showed.** A paused restore, or the late packets of a stopped one, overwrote sales that followed its repeat.
- **Cause.** Only feeders had fences.
- **Fix.** Ranged fences in the groups, which move with their keys.
- **Test.** `test_a_restore_that_wakes_after_its_repeat_changes_nothing`, `test_a_restore_that_was_slow_to_begin_does_not_undo_a_later_one`, `FencedJob.StopsEarlierRunsOnItsKeysAlsoAfterItsEndAndAMove`.
