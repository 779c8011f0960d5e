# R22: a backup of a standby, or of an unfinished restore, was torn

A backup is refused if a job is open on its keys, or was while it ran.
A follower stops only for a standby, and a plain scan that replaces no file is allowed.

- **Found by** a tester of the operator's tools.
- **How it showed.** The backup exited 0 with half of an `atomic`, and could replace the only whole copy.
- **Cause.** It never asked about restores.
- **Fix.** `RestoreGuard` reads the record before and after.
- **Test.** `test_no_backup_is_made_of_an_unfinished_restore`, `test_a_standby_is_not_backed_up_and_runs_no_retry_after_a_rescue`.
