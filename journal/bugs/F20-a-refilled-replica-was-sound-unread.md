# F20: a refilled replica was sound before it had read its store

**Status: fixed.** A replica is sound only by a pass over its store that began after it was filled.
One that was filled by a snapshot reads that at once.
One that began empty and was filled by entries first makes a checkpoint of them, and reads that.

**Found by** a tester of recovery, who gave three servers empty disks in turn, from a batch that garbled one pattern of bytes. Every sign was good after each, and the last sound copy was gone before the routine scrub came.

**Cause.** The empty store counted as read when it was opened, and nothing undid that when it was filled.

**Fix.** `Replica::note_filled`. To clear the time at a snapshot would not have been enough. A small group is refilled from its leader's entries, and its store stayed empty for up to 30 s. A pass that was under way at the installation counts for nothing either.

**Cost.** Each new or rebuilt replica reads its store once before `healthy`, and a small one makes one early checkpoint. It votes and serves meanwhile.

**Test.** `RefilledReplica.IsNotSoundUntilItHasReadWhatItWasSent`, for both ways of filling.
