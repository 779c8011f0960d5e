# R10: a planned switch lost its last writes

At SIGTERM a follower stores an instant whose mark it asked for after the signal, or exits with code 3.
So a stop takes up to two seconds more, or the timeout if the cluster is gone.

- **Found by** a tester of recovery.
- **How it showed.** With a slow disk, two more printed instants could both be from before the writers had stopped.
- **Cause.** A mark is asked for before the instant before it has been printed.
- **Fix.** The follower counts its attempts at an instant.
- **Test.** `test_a_follower_that_is_stopped_stores_every_earlier_write_or_fails`.
- **Tried, and left.** The guide's `kill %1 %2` then failed the second time in one shell, which had numbered its new jobs otherwise. It now names no job by number.
