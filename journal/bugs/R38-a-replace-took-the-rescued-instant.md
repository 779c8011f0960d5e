# R38: the `--replace` that a rescue printed restored the rescued rows

In the rescued cluster itself, `--replace` from a folder that spans the rescue needs `--at`.

- **Found by** a tester of the fixes to restores and rescues.
- **How it showed.** The follower had run through the rescue. Each command exited with 0, and 6,000 of 20,000 sold seats stayed free.
- **Cause.** Only `--only-absent` refused to take the latest instant unasked.
- **Fix.** As above. In another cluster, such as a new standby, the latest instant is what is meant.
- **Cost.** Such a command exits with 2 for as long as the folder has an instant from before the rescue.
- **Tests.** `test_a_standby_stops_before_a_rescue_of_the_first_cluster`.
