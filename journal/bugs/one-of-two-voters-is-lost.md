# A group stops if one of its two voters dies before the demoted member has its vote back

**Status: cannot be fixed.** Nothing is lost. To end this wait would bring back a commoner one: every restart beside a dead server.

## How it showed

Found by the audit before this round, and by each check of the promises. A server was away for some seconds, and was [demoted](../demotion.md). A second died, and the first came back. Two of three were up, but eight groups had no leader.

## Cause

Only a leader gives a vote back, and electing one takes both voters.

## Why no fix is possible

Suppose that the voter A and the demoted member C carried on without the voter B. They cannot tell whether B is dead or only cut off, so let it be cut off. They commit a write, C goes down, A reboots on an older copy of its disk, and the cut heals.
To A and B that is an ordinary reboot of A beside a demoted member, which must need no operator. So they would serve, and lose the write with only one old disk. [Demotion](../demotion.md#what-it-costs) compares the two choices.

B must keep running in that story. If it restarted too, both would [wait for C](L13-lost-servers-serve-after-a-rescue.md), and lose nothing. So could B stop vouching once it has been alone for some seconds, and A and C carry on after a longer time?
That would stop every group in which one voter is down for those seconds while the third member is dead, which is the commoner wait again. And a B that was frozen with its clock would not know that it had been alone.

## Tests

`Demoted.ServesWithTheOtherVoterIfOneIsLostMeanwhile` is expected to fail.

## Known issue

If a server has been away for over 2 s, and a second goes down before the first is back and has caught up, the groups that they share stop until the second returns. That takes two failures that overlap, and no data is lost.
If the second is gone for good, start an empty server at its address.
