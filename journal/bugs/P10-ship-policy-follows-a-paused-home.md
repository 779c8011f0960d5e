# P10: the `ship` policy was refused for 31 s after a home was paused

**Status: fixed.** A server now doubts the leader of a group that it is not in, once that leader has left a probe unanswered.

## How it showed

One of seven servers was paused. Its group had a new leader within a second, but a client with the `ship` policy was refused until repair removed the paused server.

## Cause

Every call of that policy is passed on by the root's home. If that server is not in the key's group, it went by a hint that only a closed link
corrected, and a paused process closes none.

## Fix

[That of the slow fail-over of an unknown home](slow-fail-over-of-an-unknown-home.md), which also gives its cost.

## Tests

`ShipPolicy.LeavesAPausedHomeWhoseGroupTheRootsHomeIsNotIn` allows 2 s. Without the fix the lookup took 6.4 s.

On seven real servers, the lookup that was refused is now answered.

## Attempt to break it

Run in the simulator, with every policy and timeouts of 15 and 150 ms, on five servers, with the key's home or the root's home paused. In the fourth second at least 90% of reads and of writes succeeded, and every history was right.
