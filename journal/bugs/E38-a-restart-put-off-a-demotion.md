# E38: a restart or a hung disk put off the demotion of a dead member

**Status: fixed.** A vote carries the voter's counts of silence, and the candidate keeps the highest (`raft/silences.h`).
A recovering replica counts its unanswered questions, so the time also counts if every survivor has restarted.

**Found by** a tester of the core, in the fix of [E6](E6-silence-across-terms.md). One of three servers died. A second was restarted 1 s later, or its disk hung for 4 s. The third rebooted at 5.5 s, and 3 or 4 of 13 groups then waited for the dead one.

**Cause.** Counts passed only from a leader to its followers. The second server had counted nothing, and where it won the election, its counts replaced those of the third.

**Cost.** About 15 bytes in a vote while a voter is silent. An older program ignores them.

**Limit.** No demotion can be committed while the second server is out, and the next leader's followers still ping the suspect for half a second.

**Tests.** `Demotion.IsNotPutOffByAWinnerThatCouldNotCount` and `Demotion.IsNotPutOffByRestarts` fail without the fix.
