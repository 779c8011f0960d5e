# Two stories about time failed for some seeds of the stories' world

**Status: fixed.** Both tests were wrong, and the system was right. Each was replaced with one that is as strict.

## Cause

`ExpiryStory.EveryPolicySeesTheTimeLeftAndThenNothing` failed for 2 of 141 seeds, by one millisecond. It compared the time left with the scheduler's clock. But reading a simulated machine's clock takes time,
so the client's machine is some microseconds ahead of the scheduler at the end of its turn, and a new millisecond may begin between the two.

`WrongTime.TheOperatorSetsItBackAndNothingReturnsOrRunsTwice` failed for 4 of 41 seeds. It begins a read 100 ms before a hold's end. That was the reader's first call since a power cut to all servers, which breaks links in silence.
In the three runs that were traced it took 103 to 107 ms, so it ended after the hold had, and "absent" was a right answer.

## Replaced tests

- The first now requires the time left to lie between those by the scheduler's clock and by the reader's own. The two are the same figure, unless a millisecond began during that turn. So it still demands the exact millisecond.
- In the second, the reader makes one read across the power cut, which is checked, and is then restarted, so that she has no broken link. The hold, and both moments at which it is read, are unchanged.

Somebody else read both changes, and found them as strict. The first still fails for a time left that is absent or a millisecond off. The second no longer checks that a reader whose links broke in silence is answered within 100 ms, which nothing promises.
