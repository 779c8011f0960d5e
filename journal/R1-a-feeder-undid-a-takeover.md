# R1: a feeder erased the sales made after a takeover

A feeder begins no standby where the same cluster's backup has been restored, nor after a rescue.
Only `--new-standby` does. See [the jobs of restores](restore-jobs.md).

- **Found by** a tester of backups.
- **How it showed.** A feeder that had not yet recorded its standby, or that met a rescued cluster, replaced live keys.
- **Cause.** It looked only for a fence. A plain restore left none, and a rescue could lose it.
- **Fix.** Ended jobs stay in the record, and the claim is a compare-and-set on that.
- **Test.** `test_a_feeder_that_had_not_begun_replaces_no_cluster_that_may_be_live`, `Restores.*`.
