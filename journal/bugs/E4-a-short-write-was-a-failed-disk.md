# E4: a disk that was briefly full stopped the server

**Status: fixed.** The wrappers of LMDB's writes carry a short write on until it is whole or the kernel gives the reason (`store/gentle_sync.cc`). Nothing guesses any more.

**Found by** a tester of storage, whose program filled a disk and emptied it again, over and over. The server exited with 5 and "Input/output error".

**Cause.** LMDB reports a short write as EIO. The server guessed from the free room afterwards whether that had meant a full disk.

**Test.** `Directory.AWriteThatIsCutShortWaitsForRoom`. `Directory.AFullDiskAcknowledgesNothingAndLosesNothing` expected such a checkpoint to be fatal, which was this bug. It now expects a lack of room, and still that the store is as it was.
