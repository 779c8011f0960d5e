# A group stops if one of its two voters dies before the demoted member has its vote back

**Status: open.** No fix has been tried. Nothing is lost.

## How it showed

Found by the audit before this round, and by each check of the promises. A server was away for some seconds, and was [demoted](demotion.md). A second died, and the first came back. Two of three were up, but eight groups had no leader.

## Cause

Only a leader gives a vote back, and electing one takes both voters.

## A fix to try

The voter that is left has every commit, if it has not restarted. It might stand with the demoted member's vote. That needs an argument that the silent voter cannot do the same, and a run of [the model](model-check.md).

## Tests

`Demoted.ServesWithTheOtherVoterIfOneIsLostMeanwhile` is expected to fail.

## Known issue

If a server has been away for over 2 s, and a second goes down before the first is back and has caught up, the groups that they share stop until the second returns. That takes two failures that overlap, and no data is lost.
If the second is gone for good, start an empty server at its address.
