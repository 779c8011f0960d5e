# T13: holds that ended in turn starved an `atomic`

**Status: fixed,** from feature level 7. An attempt that a hold's end overtakes no longer begins again.
It keeps its pins, pins its keys in the deciding group too, and has every part run its steps a second time as of one instant.
No row can change by then, so that always ends. It costs such a write two more commits, and other writes nothing.

## How it showed

A tester of time, who was trying to break [the first fix of T10](T10-an-atomic-confirms-an-ended-hold.md), read 250 holds that ended 50 ms apart, over a round trip of 20 ms. The call was refused after 10 s.

## Cause

The write's instant was its decision, which comes a round trip after its holds are judged. No attempt fits between two ends that are closer than that.
Within one group the same was true of ends that are closer than the lag of the group's time, also in 0.7.0.

## Fix

A second PREPARE names the intent that it replaces, and a time. That time is the same for all groups whose times agree, so holds that were made together are seen to end together.
The new pins keep the old ones' place in the order of arrival, or a waiting read would pass them. A claim pins the run that it has found, and its decision carries that run.

These failed on paper:

| Idea | Why not |
|---|---|
| Pin the other parts first, and the one with the holds last | Holds may end in turn in two groups |
| Drop the ended rows from the result | A row that was reported gone must have been erased, and an `add` has to run again |
| Run the steps again, each at its group's present | One of two holds with the same end could be seen without the other |

## Test

`HoldsThatEndInTurn.AreAllReadAsOfOneInstant` and `.HoldUpNoClaim` failed before the fix, with the holds in one other group, in two, in the deciding group, and in both. The tester's script passes.
On five real servers, three rivals added to a counter in each of three groups while they read 180 holds that kept ending, through three kills and three pauses. All 362 calls succeeded, the counters agreed, and no holds were seen half ended.

Below level 7 the attempt still begins again, so the refusal remains until an upgrade is finished.
