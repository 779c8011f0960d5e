# A backup that was cut just before its dates passed as whole

**Status: fixed.** The header now says that dates follow the rows, so `restore` refuses a backup that is cut anywhere.

## How it showed

The fix for [retries in a restored cluster](request-id-in-a-restored-cluster.md) admitted it as a limit. Such a file was restored with exit code 0, and barred no date, so a retry from before the backup could run again.

## Cause

The dates were an optional part behind the end mark. Nothing before them said whether they would come.

## Fix

A backup of a cluster at feature level 3 has format version 2, in which the dates must follow, even if there are none. The version seeds the checksums. Backups of older clusters keep version 1, so that older programs can still restore them.

## Cost

`backup` reads each branch's dates before its scan too, to learn which version to write. If the cluster reaches level 3 in between, it exits with code 3, and must be run again.
`restore` of 0.3.0 still refuses a backup of a cluster at level 3, and now says that a newer program is needed. A file with dates under version 1, which only unreleased programs wrote, is read as before.

## Tests

`test_an_unsound_backup_stores_nothing[cut before its dates]` fails without the fix. `BackupFile.KeepsUsedDatesAndNoticesEveryCut` cuts a file at every byte.

## Replaced tests

That unit test was `KeepsUsedDatesBehindWhatAnOlderBackupHolds`. It required a backup with dates to begin with a whole older one, which is this bug, and excused that one cut. It now excuses none, and damages every byte.
`BackupFile.SaysWhatElseAFileIs` and `test_an_unsound_backup_stores_nothing[newer]` took version 2 for their example of a newer format, and now take 3.

## Attempt to break it

A tester tried it on real processes. A backup cut at every byte was refused (three files). Files written by four programs from clusters of three releases were restored or refused as documented, and backups during a rolling upgrade all restored. The rise of the level inside one backup was not hit.

Somebody who did not write those changes has checked them. The two cases of a newer format are as strict: each takes the first version that the program cannot read, and requires what it did before.
The unit test is stricter about cuts and damage, but **had stopped checking two things.** Its comparison with an older backup had also shown that a file with dates keeps its rows, and it was the only test of dates under version 1, which are still read.
It now compares the rows, and `BackupFile.StillReadsDatesBehindTheFirstVersion` checks the other.

The later change to the unit test was read. It only adds checks.
