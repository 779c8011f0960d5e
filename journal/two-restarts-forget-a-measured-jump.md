# A jump that the one running server had measured still ended holds early

**Status: partly fixed.** A server that measures a leap across a peer's reboot tells that peer, which then tells of it as its own. The tester's first case now passes, but the second does not.

## How it showed

Found by a tester of the clocks. Two of three servers were down while all clocks jumped by 5 s. The third followed the jump, the two started again, and a seat was sold again 5 s early.
The same happened when two servers that had started 30 s slow were corrected by a joint restart.

## Cause

What a clock [skips across a restart](wrong-clocks-end-holds.md#fix) was known only to the servers that had kept running. If a restarted one became the home, it saw two clocks with no leap, and took the jump for time that had passed.

## Fix

A process that restarts with no reboot now [measures the jump itself](wrong-clocks-end-holds.md#if-only-the-processes-restart). After a reboot, each echo of a starting server's stamp says how much its clock has skipped ([`peer_clock.cc`](../src/net/peer_clock.cc)).
If the server then goes by its own clock, it notes that as a leap before its clock counts. A leap that is both told and measured counts once.
A process that has carried on from its note, and then takes the others' later time, tells of that as a leap too (`GuardedClockTest.ALaterTimeThatTheNextProcessTakesIsALeap`).

## Cost

One more field in packets between servers, which is absent while all is well. If the third machine was paused with its clocks while the two rebooted, holds last longer by the pause.
A peer allows for drift of an eighth of the time for which it did not hear a server, so a smaller jump across a reboot is [not measured](wrong-clocks-end-holds.md#known-issue).

## Tests

Without the fix, `DoubtfulTime.TwoThatAreDownWhileTheThirdFollowsAJumpEndNoHold` loses its hold.

## Known issue

If two of three servers have had slow clocks since the cluster was created, and are corrected by being restarted together, a hold may end early by the error, and its seat be sold again. That happened in about half the runs on real processes, and the cause is not yet known.
Correct the clocks while the servers run, and then run `roamtree reset-time`.
