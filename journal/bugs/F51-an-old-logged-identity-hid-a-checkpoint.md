# F51: an old copy of the identity in the log hid a newer checkpoint

**Status: fixed.**

**Found by** a tester of files, by reading, and shown by a story. After a spell on an older release the log's copy may be old. If both files were then damaged, the last server waited for peers, though its checkpoint of group 0 explained its disk.

**Cause.** `find_copy_of_identity` returned the first copy that parsed.

**Fix.** It returns the first that explains the disk. The checkpoint's directory is used with the logged copy's lineage.

**Test.** `DamagedIdentity.IsRestoredFromACheckpointIfTheCopyInTheLogIsOld`.
