# R27: a retry ran twice on a standby that was rescued

A feeder bars each instant's dates before it stores that instant's rows.

- **Found by** a tester of the core.
- **How it showed.** After a rescue of the standby that lost nothing, a repeated `add` took effect again.
- **Cause.** Dates were barred only at a takeover or a clean stop, and a rescue ends a standby with neither.
- **Fix.** As above. It costs a visit to each branch for each instant. `status` reports no barred date for a standby's keys.
- **Test.** `test_a_standby_is_not_backed_up_and_runs_no_retry_after_a_rescue`.
- **Tried, and left.** The first fix of [R8](R8-part-of-a-standby.md) kept the dates in group 0's record, which a rescue drops.
