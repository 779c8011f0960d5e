# T21: a hold that moved twice ended early

**Decision.** If synchronised wall clocks settle how far a moved hold is shifted, the shift also covers the lead of the target's last stamp over its votes.
It is still never more than the measured shift. The hold may last longer by that lead, which is zero unless members were paused.

## How it showed

A developer's change to Raft's timing made the story `InAnUpgrade/ClockStorm` with seed 1045 sell a seat 271 ms early.

## Cause

The hold moved twice within 70 ms. The middle group's time was about 350 ms beyond its votes. The allowance for that was counted from the time at which holds start, which was later still, so it was zero. But the shift went by the wall clocks' leads over the votes. The second offer stated the group's time as its present, and the hold lost the difference.

## Tests

That story fails without the fix, at the commit that made it. It depends on its seed, so it may stop showing the bug when timing changes.
