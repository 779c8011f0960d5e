# R14: --at restored the latest instant

`--at` refuses a time that has not come, and one that came twice, unless it is exactly an instant's.

- **Found by** testers of recovery and of the manual.
- **How it showed.** After `reset-time`, or with a wrong zone, the damage was restored with code 0.
- **Cause.** Times were taken to rise with numbers, and had no upper bound.
- **Fix.** `BackupFolder::latest` finds every instant that fits, and wants exactly one.
- **Test.** `FolderOfInstants.RefusesATimeThatHasNotCome`, `FolderOfInstants.TakesATimeThatCameTwiceOnlyIfItIsAnInstants`.
