# H6: one logged edit crash-looped all three replicas under the advised memory limit

**Status: fixed.** An edit frees the versions of nodes that it has replaced. From feature level 3, a purge, an expiry and a load
stop once they have written some megabytes, and leave the rest to another entry. A load whose rows spell out to over 1 MiB is bad input.

## How it showed

Ten minutes after 12,000 writes with request IDs on long keys, the purge of those IDs took hundreds of MiB on each replica, and
again at each start. One load of 1 MiB, with 205,000 keys that shared 1,021 bytes, took 470 MiB and 5 s.

## Cause

Work was bounded in rows, but with long keys one row rewrites a dozen large nodes. The workspace kept every version until the
edit ended. And a load counted a leaf's own rows towards the bound on its draft, so beside a well compressed leaf it added one row
for each rewrite.

## Fix

- At every level, since it changes no result: `Workspace::release_replaced`, between an edit's steps. So a log that holds such an entry can be replayed.
- At every level, since it comes before the log: the bound on a load's spelled-out size. A load is now admitted before it is checked, with a look at the clock.
- From level 3: `Workspace::work_bytes` counts the nodes and drafts written, which is the same on all replicas. Erasures stop at 4 MiB.
  A load stops at 16 MiB, and answers with the first key that it left out, as it always has at the end of a branch; so older clients
  go on from there. Only the input counts towards a draft.

An edit still begins again when a node is missing, but it has less to repeat. The adoption of a slice cannot stop halfway, and is
bounded by the slice's pages.

## Cost

A chunk of a load that is scattered over more than about a thousand leaves takes several entries, each with the rest of the
chunk. A purge of scattered short keys erases some hundreds of records and not 2,000. Neither speed was measured. Until the level
rises, a purge of long keys takes as long as it did.

## Tests

| Test | Without the fix |
|---|---|
| `BoundedEdit.APurgeOfLongKeysTakesManyShortEntries` | One entry wrote 16,351 nodes; now about 1,100 |
| `BoundedEdit.AtAnOlderLevelAPurgeIsAsLongAsEverButKeepsNoReplacedNodes` | It held 43 MiB; now under 10 |
| `BoundedEdit.ALoadRewritesALeafOnceForManyRowsHoweverWellTheLeafIsCompressed` | 1,000 nodes; now under 20 |
| `BoundedEdit.ALoadThatIsScatteredOverManyLeavesSaysWhereToGoOn` | One entry took all 4,000 leaves |
| `Continuation.ALoadIsBoundedByItsKeysSpelledOut` | It was admitted |

The simulator shrinks both bounds. Both original cases, on real servers, now pass.

Seed 4031290 of the simulator took 15.4 s of CPU before and 12.1 s after, in a release build on a busy machine. Its schedule differs
between the two, so that shows no more than that it is still costly.

## Attempt to break it

Every use of a node across `release_replaced` was read, in `tree/edit.cc` and in its callers, and none outlives its node. Valgrind found nothing in the tree's tests, nor in 20 of the group's that include `BoundedEdit.*`. AddressSanitizer was not run for this.
By reading, the work that is counted does not depend on what is in memory, each bound that changes a result is off below level 3, and a load that stops early records where it stopped, so that its retry gets the same answer.
An erasure that stops early is counted by the sweep as if it had erased all its leaves, which [the limit on new holds](H17-ended-holds-pile-up.md) has a margin of one half for.
