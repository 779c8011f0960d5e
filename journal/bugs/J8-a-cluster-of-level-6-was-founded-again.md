# J8: a cluster that was made at feature level 6 was founded again by empty disks

**Status: fixed.** The rule of [J7](J7-empty-disks-founded-later-groups-again.md) holds at every feature level.

**Found by** a tester who checked the promises, and ran the case of [J5](J5-empty-disks-founded-the-tree-again.md) with `--feature-level 6`. The seat was sold twice.

**Cause.** Any disk could found below level 7, because release 0.7.0 drops the list of founders when it joins. But this program keeps that list at any level.

**Cost.** If an `init` of 0.7.0 is cut off before its first groups have started, and all their servers are upgraded just then, those groups wait. They hold nothing, so the directories can be emptied.

**Test.** `FoundersOfLevel.EmptyDisksDoNotFoundTheTreeAgainWithOneThatMissedTheFirstElection`, at level 6.
