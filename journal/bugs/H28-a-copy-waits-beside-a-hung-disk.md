# H28: with one disk hung, a group waits for a copy that is held to the rate limit

**Status: fixed.** A copy to a voter skips the rate limit once its group has had entries to commit for 2 s, and has committed none.

## How it showed

Found by the simulator. One of 400 seeds of `lasting-hung-disk` (297) ended with a group that had committed nothing for a minute, with two sound members up. One follower's disk hung, and the other follower had stored nothing from the new leader.

## Cause

A copy that a quorum needs skips the rate limit. But `SnapshotSender::is_needed_for_a_quorum` counted any live voter whose log is within the leader's, and one with a hung disk is such a voter, though it will store nothing more.
So the sound follower's copy kept to the limit, which it shares with the copies to the hung server that never end. That is by reading, and the test below agrees with it. The seed itself had [another cause](a-hung-sender-keeps-a-copy-waiting.md).

## Fix

The sender no longer goes only by what the other voters look like. If the group commits nothing while entries wait, it is not doing without the copy, whatever the reason.

## Cost

In such a group the copy takes bandwidth from other groups, as it would after a death. That includes a copy to the member whose disk hangs, which sends no more than its window.

## Tests

`ACopyThatAQuorumNeeds.SkipsTheRateLimitBesideAHungDiskToo` fails without the fix. `scripts/test` now runs the kind `lasting-hung-disk`.

## Attempt to break it

A tester froze one disk with 240 MB to copy. All 12 writes were done within 9.2 s. Before the fix one still failed after 40 s. That is one run each.
