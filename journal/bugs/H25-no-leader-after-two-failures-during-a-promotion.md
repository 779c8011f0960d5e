# H25: two leaders fail during a promotion, and three live servers elect nobody

**Status: fixed.** A joining member may stand for election, once it knows that the entry by which it joins is committed.

## How it showed

Found by a review of the code, and shown only in a forced schedule. 2d7bd97 has it too. A leads B and C, and D is joining. A appends the entry that makes D a voter, and is cut off before sending it. B elects C, whose first entry reaches only D. Then C dies, and A's link is mended. A, B and D elected nobody.

## Cause

A counts four voters and needs D, which refuses because its log has a later term. B counts three and needs A, which refuses because its log is longer. D has the best log, but by that log it is only joining, and so could not stand (`Candidate::is_eligible`).

## Fix

D may stand, as a leaver may, without counting its own vote.

Letting any joiner stand loses a write, as [the model](../model-check.md) shows (`LetAnyJoinerStand`). Until the entry is committed, a voter that restarts may not know of the joiner, and so does not ask it, though the joiner may be counting on that voter's forgotten vote.
Followers are not told the commit index, so D needs other proof. A asks D for its vote, which it does only because its log makes D a voter, and a leader appends that entry only once the joining is committed. Such a request, from a log that reaches D's joining, is the proof. It comes in just the case that was stuck.

## Cost

None in messages or formats.

## Tests

`Promotion.LeavesThreeServersAbleToElectThoughOnlyTheJoinerHasTheLatestTerm` fails without the fix. In the model, every scope has the new rule, and `DISABLED_Larger.AJoinerAndTwoElections` is for this one.

## Attempt to break it

A tester found no hole by reading. Promotions under kills and cuts passed on real processes, but this schedule was not forced there.
