# E37: a voter's pause left a growing group at four voters

**Status: fixed.** While the fifth member cannot vote, a fourth that shares a zone with another voter becomes a learner again (`take_back_a_fourth_vote` in `replica/reconfiguration.cc`).

**Found by** a tester of [E32](E32-four-voters-beside-a-hung-disk.md)'s fix. A disk hung just as `replicas 5` was accepted, and the lone zone's server paused for 3.5 s. The loss of another zone then stopped group 0. Release 0.8.0 does so too.

**Cause.** `awaits_a_fifth` holds the fourth vote back only while there are exactly three voters. A demotion let the fourth in, and nothing took its vote back.

**Fix.** The vote is taken back once all four work, none is demoted, and the three that stay have stored a trial entry. That also ends the state if the fifth fails between the two promotions.
Counting the demoted voter in `awaits_a_fifth` would be shorter. But if that voter had died, the group would stay at two voters beside a sound copy.

**Cost.** Such a group commits on two disks and not three until its fifth member works, as any group does that awaits a fifth. It has four voters for a moment after the paused one returns, and [E15](E15-members.md) remains for that moment.

**Tests.** `GrowingToFive.AVotersPauseLeavesNoGroupAtFourVoters` and `AGroupSurvivesAZoneAfterAVotersPause` fail without the fix. `EndsOnceTheDiskIsBackAfterAVotersPause` shows that the group still gets to five.
