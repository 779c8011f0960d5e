# F38: `status` on a fork named no server

**Status: fixed.** A fork has a note of its own. It names the server with the best log and those that cannot catch up with it, and says which history a rescue would keep.

**Found by** a tester of forks, in the fix of [F31](F31-two-histories-share-terms.md). A disk with a forgotten history returned in a power cut, and `status` said "the copies on  are empty, damaged or old".
So the operator could not tell which volume to change. The rescue then chose the forgotten history, and 1,500 later writes went to `orphans`.

**Cause.** The note listed the replicas that know of a loss of their own. In a fork none does.

**Fix.** Members that have given up on the best log, though no copy has lost anything, are reported as a fork (`forked_members` in `admin/summary.cc`). If the older note has nobody else to name, it names the members that have stopped.
A rescue still chooses the best log, since no server can tell which history is wanted.

**Test.** `ForkedGroup.StatusNamesTheServersOfBothHistories` fails without the fix. It also follows the note's advice, and finds every row.
