# F37: a fork stopped all elections, and `rescue` refused

**Status: fixed.** `status` names the fork at once, and `rescue` ends it once the voters have had no leader for 30 s. The group still waits for the operator to choose a history.

**Found by** a tester of forks, in the fix of [F31](F31-two-histories-share-terms.md). Three servers went back to snapshots and served. One was then started on its real disk while another rebooted.
No group had a leader after 63 s. `status` blamed the network, and `rescue` found "nothing to rescue".

**Cause.** Two voters had recovered, one of each history, and neither counts the other's vote. The third could not copy the best log. `admin/summary.cc` took any two recovered voters for a majority, and `rescue` leaves a group with a majority alone.
The same held for `rescue --lost` if the third then died.

**Fix.** If a voter is down or cannot recover, the rest count as a majority only until all have been without a leader for 30 s (`is_election_overdue`).

| Not built; judged by reading | |
|---|---|
| Count no majority as soon as a member cannot recover | The other two may have one history, and be about to elect a leader |
| Count none after 30 s, whatever the members say | With every voter up and recovered, that would offer a rescue for a broken network |
| Put each replica's terms and committed entry in its report | Exact, with no wait, but a change of protocol |
| Let the third recover from the voter of its own history | The group would choose by itself, against the best log |

**Cost.** Two voters that are cut off from each other for 30 s, while the third is down, can now be rescued too. The note asks first for the third to be started.

**Three histories.** By reading, `rescue` would still refuse if every voter had recovered and no history had a majority. A story did not get there: the disk of the last history knows of later processes at the other addresses, so the other disks count as old, and `rescue` goes ahead (`VotersOfThreeHistoriesAreRescued`). Groups of five were not tried.

**Tests.** `ForkedGroup.VotersOfTwoHistoriesAreRescued*` fail without the fix. `VotersOfTwoHistoriesCarryOn*` check the other remedies, which already worked.

**A second step.** The tester's other script began a rescue just as the 30 s ended, and it timed out. By reading, it had planned for only those groups that were already overdue.
So if some groups have stopped while others still count as electing, a rescue now waits up to 3 s before it plans. `...ByTheFirstRescueThatGoesAhead` begins one at that instant, but has not been seen to fail for want of the wait.
