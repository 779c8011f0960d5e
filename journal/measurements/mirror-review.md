# A hostile review of mirrors and of cheap writes

A reviewer who wrote none of it read mirrors (4e2e492), leaves changed in place (347405a), batches of writes (19b7b00) and the new sweep (f5229f5, 79a1ca5).
No schedule was found that gives a stale read, loses or repeats a write, or makes replicas differ.
Five faults were found and fixed: one crash, two ways for a writer to cost a server far more than its request, and two needless refusals.
The first three need sizes or callers that the simulator never draws.
One rewritten story could no longer fail, and one bound had lost its test. Both are tested again.

## What was found

Each was shown by a test or a benchmark before it was fixed.

| Fault | How | Fix |
|---|---|---|
| A relay or a client aborted | A mirror splits a grown leaf by count, and a half takes the middle key as a fence. With 16 KiB values and a long middle key, that half exceeded the largest node | Such a leaf is dropped, and fetched again if it is read |
| A writer could stall all three replicas | A session's records had become an array, and a caller chooses their order. 50,000 small writes with descending numbers took 7.8 s to apply, and the cost grows with the square | A B-tree again: 0.06 s. Writes in order became 3 to 9% dearer in five of six pairs of runs of `apply_batches` on a crowded machine, and 35% in the sixth. An array with a second structure for late records would save that, for about twenty more lines |
| A load made its home keep some 200 times its size | Packed rows store a shared prefix once, and a list of changes stores it with every row. The group kept the list's memory for good | One command lists at most 1 MiB. Beyond that its home closes every feed, and mirrors begin again. The library's own chunks are far smaller |
| A relay refused reads of a healthy range without end | The range had moved, and the group that it left went down before it could say so. Each read kept the mirror alive, and waited for a check that failed. Only its retry, which bypasses the relay, succeeded | After a failed check, reads no longer keep a range from being forgotten, which takes 2 s. Forgetting it at once would turn every read on a home that is merely slow |
| The rest of a scan could be refused | It left a mirror with the epoch of its first key's route. If it then came to the wrong group, no route of a lower epoch would be followed | It leaves with no epoch |

## The tests that those commits changed

- `ACheckDoesNotVouchForASealedLeaf` passed with `vouch-for-sealed-leaf` planted. Its two leaves now share a range, so the check named only the one that stayed, and the assertion that would have shown this had been dropped. Its author noticed that too. It is now three stories, one for each way in which a check can name a sealed leaf.
- The stories of leases went with the leases. One of them was also the only test that a chain of callbacks cannot keep a client from sending, which is now in `engine_test.cc`.
- Every other planted bug of mirrors fails a story, except `join-sent-relay-check`, which only random seeds were seen to catch. Random seeds catch all eleven, the slowest at seed 102.
- `shift_test.cc` is succeeded by `tools/simbench/choice_test.cc`.
- The benchmark's check of scans, and `narrow_scan`, reject all that efa073e's did. That was judged by reading them side by side.

## What was read and found sound

- **Confirmation.** Late, duplicate and overtaken answers, from the same feed or another; a range that is replaced while reads wait; a holder that restarts, forks or is copied.
- **Feeds.** A key's epoch rises with every move and rescue, so no feed outlasts an absence. A feed dies with its home, and so with a term or an installed snapshot. Every command that changes a user's row either lists it or changes the epoch.
- **Half-applied entries.** A checkpoint waits for the rest, a snapshot replaces the whole machine, and salvage replays whole entries. An entry that can still grow is closed before it is sent, copied or rewritten. Every write that is admitted can be parsed from a batch.
- **Changes in place.** The digest is the same whenever checksums are taken, a frozen image is copied, and a hint names only a leaf that the descent would find.
- **Large records.** Six simulated runs with keys of up to 1,024 bytes, values of up to 16 KiB, moves and mirroring clients gave right histories. They were run once, after the fixes, and are not among the tests.

## Left as it is

- A read-only caller can state any number of waiting reads in a check, and so raise the price that the home quotes for a read. Others then mirror sooner than pays. No answer depends on it.
- The first few timings of an erasure are not clamped. A server that is paused during one sweeps slowly until the mean has recovered. Reads still have their own leaves erased at once.
