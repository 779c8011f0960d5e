# A small, brief jump of the clocks was followed too soon, and a seat was sold again

**Status: fixed.** A jump is ignored until it has lasted eight times its own size, counted from when it was first seen. Neither a pause nor the word of one doubtful server shortens that.

## How it showed

Found by a tester of the core. All clocks were 2 s ahead for 11 s, which should have been harmless for 16 s. A hold of 10.5 s was sold again after 8.5 s.
The same tester named two more ways in, from reading: a long pause, and one wrong peer while the third server is down.
The first was then found by a tester of the clocks too: two servers were paused for 30 s, all clocks jumped by 4 s meanwhile, and a seat was sold again 4 s early.

## Cause

- The guard allowed a second for a step *plus* an eighth of the time for drift. So it followed a jump after eight times its size less a second.
- It counted that time from its last reading of the clock. A process that had been paused for 80 s took a jump of 10 s for drift, and told of no leap.
- With one other server in reach, that server's time was the median. So a server followed its own jump at once if its only peer had the same wrong time.

## Fix

- The allowance is the larger of the two, and drift counts only from when the jump was seen.
- One other server outvotes a confirmed clock only if it is confirmed too. A clock that has followed a jump alone is not.

[Leaps](wrong-clocks-end-holds.md#fix) already kept the first and the third from ending a hold early. But the servers then ignored the clocks' return, and holds were dated too late by the jump.

## Cost

A true correction of most clocks by a few seconds is ignored for 8 s longer. Drift of over a second during one pause counts as a jump.

## Tests

Without the fix, `GuardedClockTest.IgnoresASmallJumpForEightTimesItsSize`, `ALongPauseHidesNoJump`, `OneOtherClockExcusesAJumpOnlyIfItIsConfirmed` and `DoubtfulTime.SoDoesOneTakenLateInASmallJump` fail.

## An overshoot

A later tester set all clocks an hour ahead for 30 s, then 3 s behind for 3 s, and then right. The second jump passed for the drift of those 30 s and was followed at once, so every hold lasted 3 s too long.
A server now adds up the steps of a jump that it ignores. Unless they cancel out, the allowance counts from the latest. A small error that is left after a large jump is therefore ignored for eight times its size, like any other.
`GuardedClockTest.AnOvershootIsNotTaken…` fails without that, and `AJumpThatIsTakenBackIsOver…` guards the allowance. In one rerun of the tester's case on real processes, none of 147 holds was early or late.

## Attempt to break it

Jumps of 2 s either way for 14 s, a jump while two servers were paused, and one while a server was down left none of 361 holds early or late. But a small jump that comes straight after another is followed at once: after an hour ahead for 30 s, 3 s behind for 3 s made holds 3 s late (2 runs of 2), and after 90 s a step of 10 s made them 10 s late. None ended early. That has since been mended, as above.
