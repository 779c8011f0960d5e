# R8: restoring one event ended the whole standby

A standby ends only as a whole, and bars each instant's dates before it stores its rows. See [the jobs of restores](../restore-jobs.md).

- **Found by** a tester who followed up leads, and a tester of the core for a rescued standby.
- **How it showed.** The other keys stayed between two instants, and a retry ran twice. It did so too after a rescue of the standby.
- **Cause.** Any overlap dropped the record, and dates were barred only at a clean stop or a takeover.
- **Fix.** A `--replace` that does not cover the standby is refused.
- **Test.** `test_a_standbys_keys_take_no_write_until_it_ends`, `test_a_standby_is_not_backed_up_and_runs_no_retry_after_a_rescue`.
