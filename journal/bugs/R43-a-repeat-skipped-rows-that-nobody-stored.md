# R43: a repeat skipped rows that nobody had stored

A process's fence is on its own keys alone. The rests of the jobs that it cuts get the next number, which no process has.

- **Found by** the test that was written for R37.
- **How it showed.** A whole restore stopped, and its first keys were restored alone. The repeat exited with 0, and the index had 98 of 10,000 rows.
- **Cause.** A last load notes all later keys that have its fence as stored. R31's fix had put that fence on the other job's keys.
- **Fix.** As above. Comparing the jobs' IDs would not do, since a repeat for some of a job's keys has the same ID as the rest.
- **Tests.** `test_a_repeat_knows_what_it_had_stored_beside_keys_that_were_restored`.
