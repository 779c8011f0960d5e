# E35: a group stayed at four voters, since its home never shed an anchor

**Decision.** A home awaits every answer while all members must be anchored anew. The cost is a round trip.

**Found by** a developer, in seed 9220 of `changing-replicas`. A group on its way from five voters to three stood at four for two minutes. It has not been shown on real processes.

**Cause.** The second removal waits until the first leaver's anchor is shed, for which all members are anchored anew in one round. The home's own steady clock did not match its anchor.
So `Timekeeper::keep_only_answers` hurried, as it does for any member that has answered and lacks a vote, and the home has always answered. Every round thus ended before the others' answers, without which `Anchoring::mend` does nothing.

**Fix.** Do not hurry while all must be anchored anew. The seed then passes, and the story no longer shows the bug.

**Test.** `FailedOfFive.GoingToThreeEndsUnderALeaderWithANewClock` fails without the fix.
