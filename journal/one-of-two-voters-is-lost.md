# A group stops if one of its two voters dies before the demoted member has its vote back

**Status: cannot be fixed.** Nothing is lost. To end this wait would bring back a commoner one: every restart beside a dead server.

## How it showed

Found by the audit before this round, and by each check of the promises. A server was away for some seconds, and was [demoted](demotion.md). A second died, and the first came back. Two of three were up, but eight groups had no leader.

## Cause

Only a leader gives a vote back, and electing one takes both voters.

## Why no fix is possible

Suppose that the voter A and the demoted member C carried on without the voter B. They commit a write, C goes down, A's disk goes back to an older copy, and B starts.
To A and B that is an ordinary restart beside a demoted member, which must need no operator. So they would serve, and lose the write with only one old disk. [Demotion](demotion.md#what-it-costs) compares the two choices.

## Tests

`Demoted.ServesWithTheOtherVoterIfOneIsLostMeanwhile` is expected to fail.

## Known issue

If a server has been away for over 2 s, and a second goes down before the first is back and has caught up, the groups that they share stop until the second returns. That takes two failures that overlap, and no data is lost.
If the second is gone for good, start an empty server at its address.
