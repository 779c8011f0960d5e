# P8: the destructor spun if a callback retried, a throwing callback aborted, and a large load held other calls past their deadlines

**Status: fixed,** all three, in [`client/client.cc`](../../src/client/client.cc).

## How it showed, and the causes

- A callback repeated its write after *refused*, as the documents advise. The destructor refused each repeat at once, for ever.
- Without `own_thread`, an exception from a callback left the client in the middle of a turn. Its next call aborted.
- A load sorted its rows on the client's thread. With 8 million rows, a lookup with a timeout of 200 ms ended after 9.7 s.

## Fix

- A call that begins during destruction ends in `kBadInput`, with a sentence that says why. A callback that repeats even that would still never end.
- The exception is caught, and thrown from `run_until` when the turn is over. A blocking call leaves it for the next `run_until`.
- The caller's thread sorts the rows. The client's thread still passes over them to check them, and frees them.

## Cost

The form of `load` that takes a callback returns only when the rows are sorted.

## Tests

`ClientTest.DestructionEndsACallbackThatRepeatsWhatWasRefused`, `Client.WithoutAThreadPassesOnAnExceptionFromACallbackAndCarriesOn` and `Client.SortsALoadOnItsCallersThread`, which compares the two threads' CPU times.
Each failed without the fix, the second by an abort. In the original reproduction the first two now end normally, and the lookup beside 8 million rows ended after 0.5 s on a busy machine.

## Replaced tests

`ClientTest.DestructionAnswersEveryCallAlsoThoseThatItsCallbacksStart` expected 2,000 refusals: 1,000 for calls in flight, and 1,000 for those that their callbacks began. The second thousand were the bug.
It now expects exactly 1,000 refusals for the first, and exactly 1,000 of `kBadInput` for the second. So it still shows that every call is answered once.

## Attempt to break it

Read: destruction, exceptions and the sort, with and without `own_thread`. The same spin was found, by running, where [a client has no descriptors](P5-abort-at-a-limit.md), and is fixed there.

The replaced test is as strict as the old one. It counts the same 2,000 answers exactly, and says which outcome each must have. The old one required the refusals that made a callback spin.
