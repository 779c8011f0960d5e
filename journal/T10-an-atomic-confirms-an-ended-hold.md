# T10: an `atomic` confirmed a hold that had ended while it waited

**Status: partly fixed.** A decision is logged only while every hold that its parts found is sure to stand. Otherwise the home makes another attempt.

## How it showed

A tester who checked a record of calls paused a third home for 130 ms. Alice's purchase was numbered after Bob's, though Bob had bought a seat whose hold had the same end as the one that she confirmed. No order of the calls explains that.

## Cause

A part judged a hold when it pinned it. A pin stops writes, but not time, and the decision never learned when the hold would end.

## Fix

A part tells the first end of its holds, and its own time (`home/atomic/part_holds.h`). The deciding home counts that time left from the start of its attempt, so groups whose times differ need no comparing.
Nothing that replicas apply has changed.

## Test

`AtomicHolds.OneThatEndsBeforeTheDecisionIsNotMadePermanent` and `.NorIsItReadBesideALaterWrite` failed before the fix. The tester's script passes.

## Cost, and what is left

Each key of a PREPARE is looked up once more, in a branch that has holds. A write across groups cannot confirm a hold in the last attempt's length of its life.
The time left is counted on the deciding home's clock alone. By reading, a pause of that machine with its clock, too short to depose it, would hide the end. That was not tried.

## The attempt to break it

A tester of time found two things.

- The check is made when the decision is logged, but reads of the deciding group's keys do not wait for its commit. With two followers paused for 0.2 s, Bob took an ended seat, and then read the counter as it was before Alice's write. That is still open, as T10. Such reads would have to wait for a logged decision whose holds may have ended.
- The fix starved an `atomic` over 250 holds that ended 50 ms apart, at a round trip of 20 ms: each attempt met the next end. Steps that only put or erase now rest on no hold (`AtomicHolds.ThatEndInTurnDoNotHoldUpAWriteThatOnlyErasesThem`). For steps that read, the refusal stays, as T13, since the alternative is the wrong answer.
