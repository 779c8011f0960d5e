# A call that ran out of hops at the top branch's home corrected nobody

**Status: fixed.** The leader of group 0 now names itself when it refuses a call that reached it by a detour.

**Found by** a developer, when a change of timing turned `RefusedCall.AtItsLastHopCorrectsThoseWhoSentItThere`. It failed for 13 of 20 values of `ROAMTREE_STORY_SEED` without that change too.

**Cause.** A relay that took the wrong member for the leader of group 0 spent a hop there. The leader then had none left, and being no member of the key's group, it named nobody. So the next attempt went the same way. That needs the story's shrunken limit of hops, or a far longer detour.

**Test.** That story, with other seeds.
