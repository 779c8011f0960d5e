# R11: a takeover stopped at another instant of that number

An instant is known by its series, number and time together.

- **Found by** a tester of backups.
- **How it showed.** After a follower had gone on from an older copy of its folder, a takeover exited 0 without the last sales.
- **Cause.** Only numbers were compared.
- **Fix.** The job has the times of both its instants, and the folder must agree.
- **Test.** `test_a_takeover_tells_two_instants_of_one_number_apart_and_needs_no_file`.
