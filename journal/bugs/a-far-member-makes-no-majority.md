# With one member over 270 ms away, one death stopped every key

**Status: fixed** (part of E15). Keys are served across a round trip of 1 s. No answer was wrong.

## How it showed

Found by a tester of the core. One of three servers had a round trip of 280 ms, and another was killed. Every call then ended refused or unknown, for as long as was watched, though the groups had leaders and committed.

## Cause

A home served only under its lease. That lasts 270 ms from the sending of a heartbeat, so it was over before the answer came. [Since reads are confirmed](L6-paused-home-reads-stale.md), no answer needs it.

## Fix

A home now works for 270 ms from the *arrival* of a majority's answer, and no longer than it may lead without one (`Raft::is_followed`). The lease itself is unchanged. These were its users:

| User | Now | Why |
|---|---|---|
| Lookups, scans, fetches, checks of mirrors | A recent answer | Each is confirmed after it arrives |
| Writes, expiry, leaps, resets of the time, moves | A recent answer | Each takes effect only through the log |
| The [check of a group's history](disks-of-different-ages.md) | A recent answer | It must run wherever keys are served |
| `status`, outages, and a rescue's refusal to withdraw a working group | A recent answer | They must agree with what is served |
| Votes, a recovering member's questions, the planner and its reports, a rescue's steps, a graceful stop, the metric `roamtree_group_serving` | The lease, as before | Not all that they do is confirmed or logged |

A home that is paused with its clocks already believes in a lease that is over, and the simulator tests that. This lets it do so for at most one round trip more.

## Cost

A home that is cut off takes writes, which then end in doubt or are retried, for one round trip longer. No format changed.

## Tests

`OneFarServer.MakesAMajorityThoughEachLeaseIsOverWhenItsAnswerComes` and `OneFarServer.MakesAMajorityFromFurtherStill` fail without the fix. So do `…FromBeyondAnElectionTimeout` and `…FromASecondAway` without the second fix below.
In the tester's case on real processes, at 280 and 400 ms, writes and reads took under a second.

## Beyond an election timeout

A grant that comes after its ballot has timed out measures the round trip, up to 3 s. The candidate gives its next rounds that much longer, and as leader waits that much longer for a quorum, until one answers quickly. No lease grows, and members need not agree on any of this.

Two attempts fell short. With only pre-votes measured, a successor that had been told to stand skipped its pre-vote, and the two servers handed the group back and forth. Then the return to the wanted leader timed out again and again, so such a leader now begins no transfer that cannot end in time.

## Attempt to break it

With one server dead and another 280 or 400 ms away from the start, every write, read, hold and scan of ten clients was served. In 295,000 recorded calls with a far member, while the near ones were killed, paused and cut off, every key was linearizable and no hold ended early. Some holds were seen up to 1.3 s late in the run that also froze machines with their clocks, and none in the other. If a server's round trip grows while the cluster runs, calls are refused as overloaded for a while (25 s at 200 ms), though `status` says serving; that was so before the fix too.

## Limit

Above 270 ms keys are served, but `roamtree_group_serving` is 0, and repairs and drains may wait.
