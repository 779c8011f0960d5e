# T10: an `atomic` confirmed a hold that had ended while it waited

**Status: fixed.** A write of several steps takes effect at an instant at which every hold that it found still stands.
It is logged before the first of them may end, and reads that arrive after that end wait until it has been applied.
If it cannot be logged in time, it [pins all its keys and judges its holds again](T13-holds-that-end-in-turn-starve-an-atomic.md).
[`part_holds.h`](../../src/home/atomic/part_holds.h) has the rules.

## How it showed

A tester who checked a record of calls paused a third home for 130 ms. Alice's purchase was numbered after Bob's, though Bob had bought a seat whose hold had the same end as the one that she confirmed. No order of the calls explains that.

## Cause

A part judged a hold when it pinned it. A pin stops writes, but not time, and the decision never learned when the hold would end.

## The first fix, and what broke it

A part tells the first end of its holds, and its own time. The deciding home counts that time left from when it asked, so groups whose times differ need no comparing. It made another attempt if the time had run out. A tester of time found two things.

- The check was made when the decision was logged, but to a reader the write took effect at its commit. With two followers paused for 0.2 s, Bob took an ended seat, and then read the counter as it was before Alice's write.
- Each new attempt could meet the next hold's end. That was T13.

## The second fix

The home notes when the first hold of each logged write ends (`HoldEnds`). A read that arrives later waits until that write has been applied.

To hold back only the reads of the keys that it writes, as the tester proposed, is not enough. The write may have read what an earlier entry wrote, so that entry must be seen too. All reads of the group wait, the checks of mirrors among them.
An `atomic` within one group had the same fault, and has the same fix.

## A home that is paused with its clock

Both fixes counted the time left on the deciding home's clock. A story showed that a pause of 70 ms hid the end from them.
Within 600 ms of an end, which is the longest pause that deposes no home, the attempt now asks a majority for the time. Calls that arrive before it is logged do so too, and reads that arrive afterwards wait for its commit.
To pin the deciding keys throughout those 600 ms would be simpler, but would slow a busy counter to one write in four commits wherever holds are short.

## Test

`AtomicHolds.OneThatEndsBeforeTheDecisionIsNotMadePermanent` and `.NorIsItReadBesideALaterWrite` failed before the first fix. `.AReadAfterTheEndWaitsForTheDecisionThatRestsOnIt`, `.AndForTheWritesAheadOfThat` and `.AndForAWriteWithinOneGroup` failed before the second, and `PausedDecider.*` before the third. Both testers' scripts pass.

## Cost

Each key that a step reads is looked up once more, in a branch that has holds. If a write of several keys rests on a hold in its last 600 ms, the group's reads wait for that write's commit. If the hold is in another group, the write takes one more round trip, and so do the writes that arrive meanwhile.
