# F41: one failed write made a sound node store count as damaged

**Status: fixed.** LMDB's undoing of a failed write of its meta page is replaced by the page's true former bytes (`store/gentle_sync.h`).

**Found by** a new test that a store's failure is final. It was final, but the next start said that the list of free pages was not sound, which costs the replica.

**Cause.** LMDB writes back the old commit's number with the failed commit's roots. The audit checks that the last commit freed the other page's root.

**Rejected.** Leaving out the undoing passed the test. But the page cache could then show the next process a commit that is not on the disk.

**Cost.** One small read of the page cache for each checkpoint.

**Tests.** `FatalFailure.OfANodeStoreIsFinal`, and `FatalFailure.OfTheLogIsFinal`, which found nothing.
