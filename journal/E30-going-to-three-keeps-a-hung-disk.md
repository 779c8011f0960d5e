# E30: going to three replicas keeps a hung disk

**Status: open; no fix has been tried.** No row is lost, but one more death stops some groups. The script is in `tests/open_bugs/E30`.

**Found by** a tester of founding and members, in the fix of [E9](E9-going-to-three-kept-the-dead.md). One disk of five hung 0.3 s before `roamtree replicas 3`. Over half the groups kept that replica, and dropped two that worked.

**Cause, by reading.** `Leader::status_of` calls a member working until it has stored nothing for 2 s, and both removals take less. So `remove_a_voter` counts it, though it has not stored the entries of the change itself.

**A fix to try.** Remove a working voter only once each voter that stays has stored an entry which was logged after the change was asked for.
