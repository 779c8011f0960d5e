# E40: a group that had no room to elect a leader blamed the network

**Status: fixed.** The outage now names the full disks (`home/diagnosis.cc`). The outage itself is [E15](E15-members.md).

**Found by** the developer of group time, who ran `HoldsOnFullDisks.KnownIssueCanEachBeReadAsItEnds` with other seeds. The refusal said to start members and check the network, though all were up.

**Cause.** Once the logs have run out, no vote can be stored. Only a leader with a stalled log looked at its voters' room.

**Test.** That story's last check, which failed with `ROAMTREE_STORY_SEED` 1, 2, 5 and 6. With its usual seed the group keeps its leader, so there it passes without the fix too.
