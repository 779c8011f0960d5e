# Cutting the power under the real disk layer

**Decision.** [One test program](../src/store/crash/crash_test.cc) runs the real log, node stores and identity file on real files, LMDB included.
Around every write, sync, rename and removal it reads the whole directory, and keeps each state that a file has had since its last sync.
For each step it then loses unsynced sectors and names in several ways, starts the real code on the result, and looks for all that was acknowledged.
It does the same after a kill and a restart, and after a second power cut.
It found two missing syncs, and fails without any one of the thirteen that the log, the stores and the identity need.

## The problem

The simulator cuts the power under a simulated disk, and the tests of real processes only kill, which leaves the page cache intact. So any real sync,
and every sync of a directory, could have been deleted with no test failing.

## Options

| Option | Falls short because |
|---|---|
| `dm-log-writes`, or a virtual machine that is reset | Needs privileges, and tests one file system's habits: ext4 forgives a missing sync of a directory |
| A FUSE file system that forgets | Needs a mount, and LMDB's map must work over it |
| An interface under `File` | LMDB does not go through it |
| Record the calls, and replay a subset | A call that is not intercepted is silently left out |
| **Intercept the syncs, and look at the files** | Chosen. A change made by any means is seen, and is unsynced until proved otherwise. It suits only small files |

These were judged by argument. The workload has about 250 moments, and each of the three main tests takes some 20 s on a busy machine.

## What it found

A server that was killed between making its data directory and syncing the parent never synced it later, since the directory then existed. A power
cut could take the directory with all that had been acknowledged since. The same held for one that an operator had just made. Now every start syncs the parent.

Likewise a server that was killed while moving a damaged store into the quarantine synced, at its next start, only the folder that the store had left. Now it
syncs the quarantine first. A journalling file system would probably have hidden both.

## Can it fail?

Each sync was removed from the source in turn.

| Removed | Noticed after |
|---|---|
| The log's `O_DSYNC`; the directory, for a new segment | A power cut |
| LMDB's `fdatasync`; its synced write of the meta page | A power cut |
| The identity's draft; the directory, after a rename; after a removal; after `mkdir` | A power cut |
| At a start: the parent; the three directories; each segment; each store | A kill, a start, and a power cut |
| The segment, after recovery has cut it | A hole in the log, a start, and a power cut |
| The zeros of a spare segment | Never. They only make later syncs quick |

The cut went unnoticed at first. What returns of a torn batch fails the chain of checksums, and was harmless in every case tried; whole batches beyond a hole are not. That got a
test of its own. (Those batches are now [skipped, and no longer cut](damage.md#a-crash-during-the-salvage-of-the-log).) `MissingSync.*` keeps a part of this check running: it makes the syncs of each kind of file do nothing, and expects a failure.

## What it assumes

A sector of 512 bytes is written whole or not at all, which LMDB's meta pages rely on. A rename is atomic. Of the quarantine, only adding a store is covered, not salvage or removal. Steps are covered exhaustively, but the subsets
that survive are drawn: six for each moment.

## A torn block that came back

One run in about five found a record that an earlier start had dropped. Its block had been torn only in its padding, so recovery left it in place. The next batch went to the same
block and was torn too, and its padding made the old block whole. Neither batch had been acknowledged. Recovery now cuts off a torn block that claims to follow the log's end.
