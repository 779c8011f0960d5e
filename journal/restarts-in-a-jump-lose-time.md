# Each restart during a jump of the clocks lost a packet's delay, and holds then ended early by the sum

**Status: partly fixed.** A starting server now takes a witness's time as of the middle of the round trip. What is left is half the difference between the delays there and back.

## How it showed

Found by a tester of the core. All clocks were a minute behind, and the servers were restarted in turn 15 times, 40 ms apart by round trip. A hold of 3 s that was taken just before the clocks came back was gone after 2.85 s.

## Cause

A server that starts during a jump [takes the time of the others](L10-restart-during-a-jump.md). It took the stamp of a packet, which is as old as the packet's delay, from servers that had got their own time in that way.
When the clocks came back, all stepped ahead by the sum, which was too little to count as a jump.

## Fix

It adds half the round trip, and at most 100 ms, as a time daemon does ([`guarded_clock.cc`](../src/control/guarded_clock.cc)). Whether to take the others' time at all is still decided by what the round trip proves.
In one run of the tester's case on a busy machine, the hold was then gone after 3.08 s, but was still dated 68 ms early.
A process that restarts with no reboot takes no time from others, since it [carries on from a note](wrong-clocks-end-holds.md#if-only-the-processes-restart).

## Cost

The time that is taken may now also be ahead, by up to half a round trip.

## Tests

Without the fix, `DoubtfulTime.SoDoesOneTakenAfterManyRestartsInAJumpBack` loses its hold. `GuardedClockTest.KnownIssueAnUnevenPathSkewsTheTimeThatIsTakenAtAStart` is expected to fail.

## Known issue

A server that reboots while its clock is wrong takes the time from the others, and no exchange of packets can tell on which way of a round trip the delay lay. So each such start may put its time off by up to half a round trip,
and a hold that spans it, or the end of the jump, may end early by that much. The errors of many starts can add up. Correct the clocks before a rolling restart.
