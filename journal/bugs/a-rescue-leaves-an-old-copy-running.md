# A rescue left an old copy running, with which a lost server made a quorum

**Status: fixed.** Before it ends, a rescue has every other running copy of a revived group set aside.

## How it showed

Found by a review of the argument for [restart tokens](H10-restart-waits-for-a-dead-server.md), and confirmed by a story. A group is rescued from one copy while a second is up, but cut off from that one. The third server, which was given up, starts again out of the survivor's reach. It and the second sold a seat that the survivor had sold already.

## Cause

The second copy learnt of the rescue only from a message of the new era. Until then it was a voter of the old one that had never restarted, which is just the witness that a token relies on.

## Fix

While it freezes the groups, `rescue` tells each server that reports a copy from before the leader's era to put it in the quarantine, and waits until none is reported. The message of the new era would have had the same effect.

## Cost

One more step in the `Rescue` message, which is sent from feature level 3.

## Tests

`ARescue.LeavesNoCopyRunningThatALostServerCouldMakeAQuorumWith` fails without the fix.

## Attempt to break it

A tester cut the second copy off during the rescue, and sold a seat twice. With [the wait for a silent server](a-rescue-takes-silence-for-no-copy.md), the same rescue refuses to finish.
