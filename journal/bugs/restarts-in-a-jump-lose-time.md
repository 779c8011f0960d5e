# Each restart during a jump of the clocks lost a packet's delay, and holds then ended early by the sum

**Status: fixed.** A starting server takes a time that cannot be ahead, and tells how much it may have lost. Holds are given that much more.

## How it showed

Found by a tester of the core. All clocks were a minute behind, and the servers were restarted in turn 15 times, 40 ms apart by round trip. A hold of 3 s that was taken just before the clocks came back was gone after 2.85 s.

## Cause

A server that starts during a jump [takes the time of the others](L10-restart-during-a-jump.md). It took the stamp of a packet, which is as old as the packet's delay, from servers that had got their own time in that way.
When the clocks came back, all stepped ahead by the sum, which was too little to count as a jump.

## Fix

The first fix added half the round trip. No exchange of packets can tell on which way the delay lay, so that could err to either side, and the errors still added up.

Clocks mostly jump alike. If the round trip bears that out, a server now takes its own clock less the witness's jump, which loses nothing (`guarded_clock.cc`).
Otherwise it takes the witness's stamp, which is never ahead, so no standing hold is shortened. Its *lag* is then at most the round trip plus the witness's own lag. Packets and the note of the clocks carry that bound
until the jump ends, and the home adds the median member's to each new hold. A lag of over a second ends as a leap, so the bound stops there.

The new story found a second cause. A server that started with a slow clock took the echo of its earlier process's stamp for an answer, and so measured a round trip of less than nothing. An echo of a time that is yet to come is now ignored.

A process that restarts with no reboot takes no time from others, since it [carries on from a note](wrong-clocks-end-holds.md#if-only-the-processes-restart).

## Cost

If clocks have jumped by different amounts, each reboot during the jump may lengthen holds by a round trip. Clocks whose jumps differ by less than a round trip count as having jumped alike, and then differ by that much, as right ones may.
One more field in packets between servers, which is absent while all is well.

## Tests

Without the first fix, `DoubtfulTime.SoDoesOneTakenAfterManyRestartsInAJumpBack` lost its hold. `RestartsInUnlikeJumpsOverUnevenPathsEndNoHoldEarly` loses its own with that fix, without the lag, and with the old echo.
The case was rerun on real processes after all these fixes: 18 reboots in turn at a round trip of 60 ms, once in like jumps back and once in unlike ones. None of 38 holds had an early end, and the latest was 0.41 s late.

## Replaced tests

`GuardedClockTest.KnownIssueAnUnevenPathSkews…` is now `AnUnevenPathSkewsNoTime…`, whose witness tells of its jump as a real one does. The two tests after it cover witnesses that have not jumped alike. A tester who wrote none of them found the replacement as strict, but for the first of those cases, which was then added.

## Attempt to break it

A tester of the clocks made four runs on real processes, each of 18 reboots in turn at a round trip of 60 ms, in like and unlike jumps either way. No hold's end was early, and the latest was 0.76 s late.
Uneven paths were not run there, only in the story.
