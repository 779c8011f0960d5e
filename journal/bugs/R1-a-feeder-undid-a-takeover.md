# R1: a feeder erased the sales made after a takeover

A feeder begins no standby where the same cluster's backup has been restored, nor after a rescue.
Only `--new-standby` does. See [the jobs of restores](../restore-jobs.md).

- **Found by** a tester of backups.
- **How it showed.** A feeder that had not yet recorded its standby, or that met a rescued cluster, replaced live keys.
- **Cause.** It looked only for a fence. A plain restore left none, and a rescue could lose it.
- **Fix.** Ended jobs stay in the record, and the claim is a compare-and-set on that.
- **Test.** `test_a_feeder_that_had_not_begun_replaces_no_cluster_that_may_be_live`, `Restores.*`.

## After a restore by the command of 0.7.0

- **Found by** a tester of restores.
- **How it showed.** That command restored a folder at level 7, and a feeder then undid a later sale.
- **Cause.** It records no job.
- **Fix.** At level 7, the bar of a restore with no job leaves the least feeders' fence in its groups.
- **Cost.** The groups cannot tell whose backup it was, so after any such restore a standby must be begun with `--new-standby`.
- **Test.** `test_no_feeder_undoes_a_restore_by_the_last_releases_command`.
