# R47: a planned switch lost sales at feature level 6

**Status: fixed** wherever the home of group 0 runs this release.

- **Found by** a tester of the operator's tools.
- **How it showed.** Every server was new, and held at `--feature-level 6`. The follower was of 0.7.0, its disk was slow, and the cluster stalled for 2 s. The operator stopped the writers and waited for two instants, as the guide said. The follower and the takeover exited with 0, and 145 confirmed sales were missing.
- **Cause.** The fix of [R34](R34-commands-of-the-last-release.md) gives such a follower only a mark that began after its third poll. It applied only from level 7, where new clients can say that they need no such wait. But level 6 is where an old follower is likeliest.
- **Fix.** The rule applies at every level. It lives in the home's memory, and changes no message or entry.
- **Test.** `MarkAtLevel.AnOldFollowerGetsNoMarkFromBeforeItHadPrintedItsLastInstant` now runs at levels 6, 7 and 8, and fails at 6 without the fix. With the real follower, the 16th switch lost 145 sales before the fix. Afterwards the second instant was late enough in all of 64.
- **Cost.** At level 6 a new client's query looks like an old one's, since an old server would close the link at a field that it lacks. So there every backup and watch waits 100 ms longer for each instant, and may miss a mark that is under way.
- **What no new code can change.** While the home of group 0 is of an earlier release, neither it nor the old follower has the rule. The guide now says to start the follower again with the new program, and allows the two instants only once every server is new.
