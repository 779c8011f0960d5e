# R15: a standby could not take over

A takeover is a phase, which no feeder claims. One at a whole instant needs no file.
The last instant before a rollback is never pruned, and a feeder erases before it stores. See [the jobs of restores](../restore-jobs.md).

- **Found by** a tester of recovery.
- **How it showed.** A supervised feeder superseded each takeover; pruning removed the standby's instant; new rows filled the disks before old ones were erased.
- **Cause.** The record had no phase, the dates were only in the files, and changes went in the order of their keys.
- **Fix.** As above. A range that was copied afresh is now scanned twice.
- **Test.** `test_no_feeder_supersedes_a_takeover`, `test_a_takeover_tells_two_instants_of_one_number_apart_and_needs_no_file`, `test_a_standby_erases_before_it_stores`, `FolderOfInstants.KeepsTheInstantsOnBothSidesOfARollback`.
