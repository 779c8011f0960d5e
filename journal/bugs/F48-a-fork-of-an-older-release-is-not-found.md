# F48: a fork that an older release wrote is not found

**Status: open.** A fix for half of it lost confirmed sales, and was undone.

**Found by** a tester of forks. Three servers of 0.8.0 go back to snapshots and are upgraded. Then a disk with the forgotten history returns, and its replica is overwritten with no orphan.
A developer then found, with 0.7.0, that if this history has reached a checkpoint, and both are in the same term, they mix: `verify` says that the replicas differ.

**Cause.** The fix for [F31](F31-two-histories-share-terms.md) rests on two things that older releases do not store: the last committed entry, and the IDs of a checkpoint's terms.

| Judged by reading | |
|---|---|
| Count every entry of an older release's log as committed | An ordinary rolling upgrade would set aside each replica that has an uncommitted entry, and run on fewer copies meanwhile |
| Take a term with no ID for another history | Every follower of an older release has such terms |
| Take a command in a term as proof that the term's first entry was committed | The Raft leaders of older releases accept proposals before that. A wrong guess would set aside a sound replica, and void its vote |

**The attempt** (b2ec0a69). A candidate whose log ended in a term without an ID stood at least 1,024 terms later. The older release's checkpoint then named a term that the leader's log did not have at that index, and was set aside.

A tester of it undid an upgrade with snapshots, and let a disk of the upgraded history return. That disk now had by far the higher term. The groups had no leader, and if it returned while all restarted, the forgotten history won in silence and confirmed sales were lost. Without the skip, both cases held.

**What remains.** An older release's log does not say which entries were committed. So a log of forgotten sales looks like the uncommitted tail that any election may replace. No fix was built for that.

**Tests.** Both cases of `test_a_forgotten_history_of_an_older_release_is_set_aside` are expected to fail. They pass if this release writes both histories.

**One more idea, judged by reading.** Once the level is 8, every server has run a newer program, so a disk that only an older one has written could be set aside whole. But a server learns the level only after its replicas have begun to follow. And one that was merely down when the level rose looks the same, so each such upgrade would refill a sound server.
