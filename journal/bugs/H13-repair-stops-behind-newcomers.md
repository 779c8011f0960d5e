# H13: repair stops for good behind stalled or distant newcomers

**Status: fixed.** A copy that has stalled no longer counts against its leader's limit, and a newcomer is promoted if it is within about a second of the commit.

## How it showed

With two new servers whose disks hung, a server that then died was still in its groups six minutes later. And a newcomer with a round trip of 140 ms had not taken a dead server's place after two minutes of 50 writes a second.

## Cause

Copies to stalled newcomers used up all that their leader may send at once, and replacing a newcomer needs one more. A learner that was not demoted was promoted only within a heartbeat or two of the commit.

## Fix

`Planner::Transfers` leaves out members that must be replaced. A group that is not founded yet is dropped if one of its members is on probation. `MemberStatus::keeps_up` looks back one or two election timeouts, and decides promotions;
removing a voter still needs a quorum that is up to date. A newcomer that is always more than a second behind is still not promoted.

## Cost

None that was measured.

## Tests

Both cases of `StuckRepair` failed before the fix. The original stories pass.

## Attempt to break it

By reading only, and nothing was found. A newcomer that lags by a second is promoted sooner, but a commit still needs a quorum that has the entry.

A second review read the promotion of a newcomer that lags, and the dropping of a group that is not founded, for a lost quorum, lost keys, or a plan that never settles. Nothing was found.
