# A jump that the one running server had measured still ended holds early

**Status: partly fixed.** A server that measures a leap across a peer's reboot tells that peer, which then tells of it as its own. So every home knows of it.

## How it showed

Found by a tester of the clocks. Two of three servers were down while all clocks jumped by 5 s. The third followed the jump, the two started again, and a seat was sold again 5 s early.
The same happened when two servers that had started 30 s slow were corrected by a joint restart.

## Cause

What a clock [skips across a restart](wrong-clocks-end-holds.md#fix) was known only to the servers that had kept running. If a restarted one became the home, it saw two clocks with no leap, and took the jump for time that had passed.

The joint restart had a second cause. A home reuses a reading of the clocks for 5 ms. A new one could take that reading before it had applied its log, when the group seemed to be at a feature level that has no leaps, and stamp a waiting write with it.

## Fix

A process that restarts with no reboot now [measures the jump itself](wrong-clocks-end-holds.md#if-only-the-processes-restart). After a reboot, each echo of a starting server's stamp says how much its clock has skipped ([`peer_clock.cc`](../src/net/peer_clock.cc)).
If the server then goes by its own clock, it notes that as a leap before its clock counts. A leap that is both told and measured counts once.
A process that has carried on from its note, and then takes the others' later time, tells of that as a leap too (`GuardedClockTest.ALaterTimeThatTheNextProcessTakesIsALeap`).

A home reads the clocks again after each entry of an earlier term. The tester's joint restart then ended no hold early in 12 runs, where it had in 6 of 8.

## Cost

One more field in packets between servers, which is absent while all is well. If the third machine was paused with its clocks while the two rebooted, holds last longer by the pause.
A peer allows for drift of an eighth of the time for which it did not hear a server, so a smaller jump across a reboot is [not measured](wrong-clocks-end-holds.md#known-issue).

## Tests

Without the fix, `DoubtfulTime.TwoThatAreDownWhileTheThirdFollowsAJumpEndNoHold` loses its hold. So does `SlowSinceTheFounding.TwoThatAreCorrectedByAJointRestartEndNoHold` without the second reading.
`DoubtfulTime.KnownIssueNorDoTwoThatThenRestart…` is expected to fail.

## Attempt to break it

Another tester saw no hold end early in 20 runs of the two first cases. But the seat was sold again in 2 runs of 3 if each rebooted process was restarted once before it had heard from the third server.
It had saved a note before its clock had settled, and a process that carries on from a note ignores what the third tells it. The fix to try is to save no such note.

## Known issue

If two of a group's servers reboot across a jump of the clocks, and each is restarted again before it has reached the third, holds end early by the jump, and their seats can be sold again.
That takes a jump and four restarts in a row. Correct a clock before you start its server.
