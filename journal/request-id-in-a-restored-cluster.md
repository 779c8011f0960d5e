# A retry runs again in a cluster that was restored from a backup

**Status: open.** No fix has been tried yet.

## How it shows

A seat is released under a request ID, and sold to somebody else. A backup is taken, and restored to a new cluster. The release is then repeated there with the same ID, and removes the new sale.
All that must happen within the ten minutes for which an ID may be used. The library never follows its addresses into another cluster, so only a caller that keeps its own IDs can do it.

## Cause

A backup holds rows, and no retry records.

## A fix to try

`restore` could tell every group to take callers' IDs that are dated before it for too old, as [`reset-time`](wrong-time.md) bars dates. Such a retry would then be *unknown*, and would not run.

## Tests

`test_a_retry_does_not_run_again_in_a_restored_cluster` is expected to fail.

## Known issue

A backup holds no retry records, so a write that is repeated with its request ID in a restored cluster runs again. That takes a backup, a restore and the retry within ten minutes of the write. Do not carry unfinished retries over to a restored cluster.
