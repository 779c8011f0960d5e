# T10: an `atomic` confirmed a hold that had ended while it waited

**Status: fixed.** A decision is logged only while every hold that its parts found is sure to stand. Otherwise the home makes another attempt.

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
