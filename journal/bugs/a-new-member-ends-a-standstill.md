# Replacing a member with a slow clock ended holds early

**Status: fixed.** If a group's time has stood still, and a new member makes the right clocks the most, the group takes that for a leap and moves its holds.

## How it showed

Found by a tester of the core, at feature level 3. Two of a group's servers rebooted with clocks 300 s slow, so its time stood still. The home restarted 40 s later, and a hold of 35 s was taken.
One slow server was then drained, or died and was replaced. The seat was sold again after 0.4 to 3.9 s.

## Cause

A hold that is taken in a [standstill](holds-are-late-around-leaps.md) counts from the logged time, plus what its home has watched. That is safe only if the standstill ends by a leap or a reset.
Here no clock had jumped. The group had logged the right clock's lead of 300 s, which would have made a leap. But a clock that is less than half its lead beyond the logged time was taken to have been put right.

## Fix

That no longer applies to a clock that was no further beyond the logged time when its lead was measured, and has not gone back since ([`member_clocks.cc`](../../src/home/time/member_clocks.cc)).

## Cost

Holds last longer as after any standstill: by the part of it that the present home has not watched.

## Tests

`AStandstill.ThatEndsWhenASlowMemberIsReplaced…` loses its hold without the fix. Five of the tester's cases were rerun on real processes, once each: three drains, a repair, and a reboot of one slow server while the others restarted.
No hold ended early. Two ended within a second of their time, and three were still held 2 s after it.

A sixth case still lost its hold: all servers rebooted with corrected clocks. So a server whose clock is behind its groups' logged time, and not alone in that, now [stores both times](a-power-cut-after-a-correction.md#fix) every 2 s.
After a reboot it tells of all the time since as a leap. `AStandstill.ThatEndsWhenAllReboot…` fails without that. It costs a write of the identity every 2 s during a standstill, and holds last longer by a power cut that falls in one.

## Attempt to break it

The same tester's eight runs of drains, repairs and restarts kept their holds. But one of three random runs under load still ended a hold at least 4 s early. All clocks had gone back by 30 s, three had come forward in two steps, and repair was replacing members meanwhile.
The first step, of 22 s, left those three clocks 2 s behind the logged time, and their leads were measured there. The first fix did not cover such a lead, so it was dropped while the clock was less than half of it beyond the logged time.
A slow server handed over and stopped, and the hold was taken half a second later, so a new home had watched next to none of the standstill. Repair then brought in a second clock that had come forward, and the group's time advanced with no leap.
By those clocks such a hold would end 4.4 s after it was asked for. It was found gone after 5 s. The record does not name the hold's group, so that much is inferred.

So the home now logs such a lead again once the clock has passed the logged time. `AStandstillOfAll.ThatEndsByAStepAndAReplacement…` has that case with a drain, and loses its hold without this.

Three of the earlier cases, a drain and two deaths with repair, were rerun once each on real processes, and no hold ended early. Reading the change showed no new way to shorten a hold. No new kind of standstill was tried.

Once the standstill was kept on the disk, no hold ended early in five runs on real processes: all servers rebooted with corrected clocks together, in turn, in two steps, or just after the correction. The holds were up to 9 s late. The early end after a correction in several steps during repairs was not tried again. A reader who did not write it found the test that replaced the expected failure stricter.

Another tester showed the step and the drain on real processes: a hold of 20 s ended after 6.5 s in 2 runs of 2 before the lead was logged again, and on time in 2 of 2 after. No hold ended early in 21 more runs: with repair, reboots, corrections, two drains, a newcomer whose clock had always been right, or the member with the lead down or paused while its clock passed the logged time. In two runs that neither replaced a server nor corrected a clock the hold was still there 12 s after its end. The gap, a replacement before any home has logged the lead again, was aimed at in these runs and about 60 variants in the simulator, and did not show. That does not prove it closed. No load was applied.
