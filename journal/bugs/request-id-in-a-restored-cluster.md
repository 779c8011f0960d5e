# A retry ran again in a cluster that was restored from a backup

**Status: fixed.** From feature level 3, such a retry is *unknown*, and does not run.

## How it showed

The page on backups admitted it as a limit. A seat is released under a request ID, and sold to somebody else. A backup is taken, and restored to a new cluster. The release was then repeated there with the same ID, and removed the new sale.
All that must happen within the ten minutes for which an ID may be used. The library never follows its addresses into another cluster, so only a caller that keeps its own IDs can do it.

## Cause

A backup held rows, and nothing of the retry records.

## Fix

Every group already notes the dates of the IDs that have been run on its keys, and can bar dates ([`group_time.h`](../../src/group/group_time.h)).

- After its scan, `backup` asks the home of each branch for those dates, and writes their union behind the rows. Dates travel with moves, so this covers every write that the scan saw.
- Before its first row, `restore` sends each branch a write that bars them, also where the backup has no row. They count as used, so a backup of the restored cluster has them too.
  A bar moves with its keys, and ends when its dates are ten minutes old. An older backup bars nothing that could run.

Two simpler ways were rejected. Barring every date up to the restore misses the IDs of a caller whose clock runs ahead, and fails writes in flight however old the backup is.
Barring every date up to the latest used one lets a single ID from a fast clock stop all callers' IDs for minutes.

## Cost

- One read of each branch in `backup`, and one write to each in `restore`, one after another. Their time was not measured. `restore` now needs every key's home, and not only those of its rows.
- The file grows by at most 530 bytes. **`restore` of 0.3.0 refuses it,** and stores nothing. The new program restores it to an older cluster too, and says that it can bar nothing there.
  Backups of clusters below level 3 are as they were. A file that was cut exactly before its dates [at first passed for one of those](a-cut-backup-passes-as-whole.md).
- The retry learns no result. An ID that was not run but has a barred date is *unknown* too, also in a cluster that is restored from its own backup of the last ten minutes.
  If a caller dated its IDs ahead, those dates are barred when they come. The library's own IDs take another date.
- A `read-write` client can bar dates up to ten minutes ahead, for all keys. It could already delete them all.

Nothing protects a backup that an older program made, a cluster below level 3, or a copy by `dump` and `load`. There, carry no unfinished retry over.

## Tests

`test_a_retry_does_not_run_again_in_a_restored_cluster` and `test_a_restore_bars_used_dates_in_every_group…` fail without the fix. Also `GroupTimeTest.ARestoreBars…`, `…NoClientCanBarTheDistantFuture`,
`BackupFile.KeepsUsedDates…` and `test_backups_pass_between_the_programs`. The simulator's random faults include no backup.

## Attempt to break it

302 releases, with IDs dated from five minutes ago to ten minutes ahead and with the least and the longest keys, were backed up and restored while servers were killed. Every retry was unknown, also after `reset-time`, a drain and a reboot of all servers, and new writes were served. After a copy by `dump` and `load` all 302 ran again, as documented.
