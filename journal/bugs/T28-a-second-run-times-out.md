# T28: the second run of an `atomic` was refused before its instant had come

**Status: fixed.** A part is now given the time that it needs to reach the instant of the second run, on top of its usual timeout. The product was wrong, and `HoldsThatEndInTurn` is unchanged.

## How it showed

A developer ran the stories with other seeds. `HoldsThatEndInTurn` failed with over a quarter of them: a read that usually takes 0.4 s took 0.8 s.

## Cause

[A second run](T13-holds-that-end-in-turn-starve-an-atomic.md) is as of an instant that no part's time has passed. A part may have read its time as soon as it was asked, so the instant lies ahead by as long as the slowest first answer took, here up to 90 ms. A part waits for half of its timeout, which is 100 ms, and its group's time lags by a round trip. So it refused, and the whole call began again, twice in the runs that were traced.

## Fix

The PREPARE's timeout grows by twice the distance to the instant, up to the usual limit of 2 s. Its keys can be pinned for that much longer.

## Tests

`AtomicHolds.APartThatAnsweredLateIsGivenTimeToReachTheInstant` failed before the fix. `HoldsThatEndInTurn` passes with each `ROAMTREE_STORY_SEED` from 1 to 40.

## Other stories of holds

`DoubtfulTime.APauseBesideADeadMemberLengthensNoLaterHold` failed with 5 of 12 seeds. There the test was wrong. Its rival called once, 100 ms before the end, but in the two runs that were traced no packet of that call reached a server until the end had come. So it won the seat rightly. A call one second earlier did not prevent that. The rival then called in a loop, and had to win between the end and 200 ms later.

A reader found that weaker than before: no read saw the hold gone, and an early win would pass if it was answered late. A loop cannot rule that out, since with 2 of 40 seeds one of its calls reached no server from before the end until after it, once for 250 ms.
Now three rivals begin a call every 5 ms between them, and wait for no answer. One that began at most 20 ms before the end must lose, and the seat must be taken within 200 ms after it. A read must find a second hold gone, which nobody takes. That passes with each seed from 0 to 99.

The last check of `HoldsOnFullDisks.KnownIssueCanEachBeReadAsItEnds` failed with 4 of those seeds, since the refusal blamed a missing leader, and not the full disks.
