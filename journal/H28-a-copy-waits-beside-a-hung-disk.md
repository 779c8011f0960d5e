# H28: with one disk hung, a group waits for a copy that is held to the rate limit

**Status: open.** No fix has been tried yet.

## How it showed

One of 400 seeds of `lasting-hung-disk` (297) ended with a group that had committed nothing for a minute, with two sound members up. One follower's disk hung, and the other follower had stored nothing from the new leader.

## Cause

A copy that a quorum needs skips the rate limit. But `SnapshotSender::is_needed_for_a_quorum` counts any live voter whose log is within the leader's, and one with a hung disk is such a voter, though it will store nothing more.
So the sound follower's copy keeps to the limit, which it shares with the copies to the hung server that never end. That is by reading, and the test below agrees with it. The seed was traced only as far as the members' states.

## A fix to try

Do not count a voter that has stored nothing for some seconds while entries wait for it.

## Tests

`ACopyThatAQuorumNeeds.SkipsTheRateLimitBesideAHungDiskToo` passes if the other follower dies, and is expected to fail if its disk hangs. That kind of run is left out of `scripts/test` while this is open.

## Known issue

If one member's disk hangs while another is so far behind that it needs a copy, their group takes no writes until that copy ends, and the copy is not sped up as it would be after a death. No data is lost. Stop the server whose disk hangs.
