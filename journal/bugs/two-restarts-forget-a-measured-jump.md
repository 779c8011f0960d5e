# A jump that the one running server had measured still ended holds early

**Status: fixed.** A server that measures a leap across a peer's reboot tells that peer, which then tells of it as its own. So every home knows of it.

## How it showed

Found by a tester of the clocks. Two of three servers were down while all clocks jumped by 5 s. The third followed the jump, the two started again, and a seat was sold again 5 s early.
The same happened when two servers that had started 30 s slow were corrected by a joint restart.

## Cause

What a clock [skips across a restart](wrong-clocks-end-holds.md#fix) was known only to the servers that had kept running. If a restarted one became the home, it saw two clocks with no leap, and took the jump for time that had passed.

The joint restart had a second cause. A home reuses a reading of the clocks for 5 ms. A new one could take that reading before it had applied its log, when the group seemed to be at a feature level that has no leaps, and stamp a waiting write with it.

## Fix

A process that restarts with no reboot now [measures the jump itself](wrong-clocks-end-holds.md#if-only-the-processes-restart). After a reboot, each echo of a starting server's stamp says how much its clock has skipped ([`peer_clock.cc`](../../src/net/peer_clock.cc)).
If the server then goes by its own clock, it notes that as a leap before its clock counts. A leap that is both told and measured counts once.
A process that has carried on from its note, and then takes the others' later time, tells of that as a leap too (`GuardedClockTest.ALaterTimeThatTheNextProcessTakesIsALeap`).

A home reads the clocks again after each entry of an earlier term. The tester's joint restart then ended no hold early in 12 runs, where it had in 6 of 8.

The note of the clocks says whether the witnesses have had their say since the boot. Until they have, each process takes their word, however often it is restarted.
They have had it once each of the server's groups has a leader, or all its members have answered.

A witness that has itself restarted has measured nothing of its peers, but knows its own jump. So a rebooted clock that tells the time to which a fellow member's has jumped takes that jump as its own,
and says that it is only *presumed*. A home ignores a presumed leap that begins before its group's logged time, unless the group has logged a lead of that size (`TwoThatRebootIntoAJump…`).
That also covers a jump that is too small to measure across a long absence.

## Cost

Two more fields in packets between servers, which are absent while all is well. If the third machine was paused with its clocks while the two rebooted, holds last longer by the pause.
If the third alone had a slow clock that was corrected meanwhile, and the group had been idle for longer than that error,
they last longer by up to the error. A rebooted clock counts up to 2 s later if one of its groups has no leader and a silent member.
A peer allows for drift of an eighth of the time for which it did not hear a server, so a smaller jump that only the rebooted clocks make across a reboot is [not measured](wrong-clocks-end-holds.md#known-issue).

## Tests

Without the fix, `DoubtfulTime.TwoThatAreDownWhileTheThirdFollowsAJumpEndNoHold` loses its hold. So does `SlowSinceTheFounding.TwoThatAreCorrectedByAJointRestartEndNoHold` without the second reading.
`DoubtfulTime.NorDoTwoThatThenRestart…` fails without the word in the note, and the two stories after it if a witness's own jump is not taken.

## Attempt to break it

Another tester saw no hold end early in 20 runs of the two first cases. But the seat was sold again in 2 runs of 3 if each rebooted process was restarted once before it had heard from the third server.
It had saved a note before its clock had settled, and a process that carried on from a note ignored what the third told it. That is fixed above.

A third tester found two faults in that fix. In a cluster of eight, a rebooted clock settled on the word of a server outside its group, and ignored the member that knew of the leap, so a seat was sold twice.
And it took the leap of any server that had booted slow, so holds were 23 s late. `TwoThatRebootAcrossALeap.…` and `DoubtfulTime.OneThatBootsSlowAfterAPowerCut…` test the fixes of those.
The first showed one more cause: a restarted process dropped its leaps before it had opened its groups. It now keeps them for 10 s after it has heard another server.

Another tester found that the rule about leads had made a new bug. A presumed leap that was long over came back whenever one clock led by as much, so a single wrong clock kept holds from ending.
It now applies only until the group's time has passed that leap. `DoubtfulTime.AnOldLeapThatIsPresumed…` fails without that, and the tester's case ends its hold on time.
That in turn let a jump of 5 s end a hold 5 s early, if the two rebooted into it 7 s after the third had followed it. So the rule also applies if the lead was measured at the leap's end. `NorDoTwoThatRebootIntoASmallOne` fails without that,
and both testers' cases end their holds on time. After about 10 s the third forgets its leap, and the known issue of a joint reboot applies.
`OneThatBootsSlow…` and `TwoThatRebootIntoAJump…` were each seen to fail with their own rule undone.
A seat was also sold again if the jump came in two steps and no process kept running, which is [the known issue of a joint reboot](wrong-clocks-end-holds.md#known-issue).

The old presumed leap stays over (1 run), and 13 of 15 kinds of staggered jump with reboots kept the hold's end. A jump of 5 or 7 s before a joint reboot now ends it early, where the parent did not (5 of 5; within the known issue), and one kind was 1.5 s late in both builds. The small jump has since been mended (`NorDoTwoThatRebootIntoASmallOne`).
