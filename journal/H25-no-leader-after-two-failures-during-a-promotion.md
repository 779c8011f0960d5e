# H25: two leaders fail during a promotion, and three live servers elect nobody

**Status: open.** No fix has been tried. It was found by reading, and 2d7bd97 has it too.

## How it showed

Only in a forced schedule. A leads B and C, and D is joining. A appends the entry that makes D a voter, and is cut off before sending it. B elects C, whose first entry reaches only D. Then C dies, and A's link is mended. A, B and D elect nobody.

## Cause

A counts four voters and needs D, which refuses because its log has a later term. B counts three and needs A, which refuses because its log is longer. D has the best log, but by that log it is only joining, and so may not stand (`Candidate::is_eligible`).

By reading, `status` finds a healthy majority of the voters in the best log, so it announces an election, and `rescue` has nothing to do.

## A fix to try

Let a joining member stand, as a leaving one may, without counting its own vote. That changes who can lead, so it needs the model first.

## Tests

`Promotion.LeavesThreeServersAbleToElectThoughOnlyTheJoinerHasTheLatestTerm` is expected to fail. It also shows that an empty server at C's address ends the outage.

## Known issue

If a group's leader is cut off just as it gives a newcomer its vote, and the next leader dies when only that newcomer has heard from it, the group elects nobody, though `status` expects an election. This has been seen only in a forced schedule, and no data is lost. Start the dead server, or an empty one at its address.
