# Below feature level 3, a lasting jump of the clocks ended the holds from before it

**Status: fixed.** Programs below feature level 3 no longer run beside this one, and [measured time](../measured-time.md) replaced the guard that is described below.
Reboots during the upgrade from release 0.4.0 could still end holds early, until groups [kept anchors below level 4](../anchors-during-an-upgrade.md).

## How it showed

Found by a review of the fix of [L9](L9-hold-after-a-correction.md), and shown in a story. A cluster was kept at level 2, a hold of an hour was taken, and the clocks jumped by two hours. When the servers followed them, the hold was gone.

## Cause

To [shift its holds](wrong-clocks-end-holds.md#fix), a group must log entries that older programs do not know.

## Fix

Such a server goes on by its monotonic clock until those holds have ended on time, or the upgrade is finished (`unshiftable_holds.h`). A home that runs this program takes no new holds meanwhile.
Nor does it follow because other servers have, since those may have no holds or run an older program.

- A replica counts as having holds until it has recovered and applied its log.
- A rebooted server hears all its fellow members before its clock counts. If one still ignores a jump to the time that this clock tells, it takes that member's time. That member may have been the only slow one, so its clock must be confirmed, or some server must have measured this one's jump. Nor does it prevail alone over a member that tells this clock's time, and has seen no jump.
- A server with an empty disk takes its fellow members from the directory, and does the same (`AHoldOutlastsAJumpBesideAnEmptyDisk`, which loses its hold without that). One that rebooted in the jump [remembers it](a-power-cut-after-a-correction.md).
- `reset-time` refuses, and says to finish the upgrade. A server that an older command asks does not follow either.
- A server with no holds follows the jump. A leader gives a second such server a copy, but no vote, until the holds have ended.
- A group whose time has already reached the jump's target keeps nobody from following. So one slow clock is put right at once. A member may not hear both of the others, so the home logs the time while any ignores a jump ahead.
- A server stops telling of a jump that no fellow member has made by the time that an older program would have followed it. It goes on ignoring that jump, and holds are taken again.

## Cost

All of this is below level 3 only.

- New holds are refused after a jump ahead until the longest hold has ended, where it was ten minutes. If the jump was a true correction of over ten minutes, request IDs that callers date are rejected for as long. `reset-time` no longer cuts that short: finish the upgrade, or erase the holds.
- A drain or repair that would give a group its second voter with the later time waits as long. After two deaths the group then has three copies but two voters, and the dead servers keep the upgrade from finishing.
- A slow clock that is corrected while a fellow member is down may not be followed until the holds have ended, since it cannot tell that from a jump which the third has followed.
- Beside an older program, a server that reboots while another machine is paused with its clocks may take that machine's slow time. Holds are then late by the pause, and new ones refused until those have ended.
- A server with a replica that cannot recover, or has no leader since the start, follows no jump ahead.
- A rebooted clock counts up to 2 s later if a member is silent. An idle group with holds logs two entries a second while a member tells of a jump ahead.
- One clock that is ahead beside older programs has holds refused for eight times its error, at most ten minutes, and 2 s more. That includes a clock that has always been ahead, from the moment that its server is upgraded.

## Tests

`BeforeTheUpgradeIsFinished.AJumpIsNotFollowedUntil…`, `NorIsItBecause…` and `OrUntilItIs` lose their holds without the first rules, and `AResetThatWouldEndAHoldIsRefused` without the refusal. Each other rule was undone by itself:

| Without | These fail |
|---|---|
| The wait for the log | `NorByServersThatRestart`, `NorIsItBecause…`, `BeforeTheUpgradeOfMany.MembersThatRebootInTurn…` |
| The rule for reboots | `NorByOnesThatReboot`, `MembersThatRebootInTurn…` |
| The rule for votes | `ARepairThatWouldEndTheHoldWaitsForIt` |
| The rule for groups that have reached the target | `OneSlowClockThatIsCorrectedIsFollowed…`, `HoldsUnderTheLaterTime…` |
| The rule for a lone jump | `OneFastClockDoesNotHaveHoldsRefused…` |

No story shows the need for the logged time. `KnownIssueAHoldOutlastsAJumpThatTwoOlderProgramsFollow` is expected to fail.

## Replaced tests

`KnownIssueAHoldFromBeforeAJump…` ran `reset-time`, required it to succeed, and expected to lose its hold. `AResetThatWouldEndAHoldIsRefused` has the same case, and requires a refusal and the hold.

## Attempt to break it

A tester found the first replacing tests stricter. With three new servers, holds survived restarts, reboots and three ways of finishing the upgrade.
But once one server had followed, because it was older or had no holds, it pulled the rest along when a member was away, and a seat was sold again in 7 runs of 10. The rule about other servers was added for that, and restarts and reboots still lost the hold.

Two more testers found that a drain or a repair lost it too, and that the first rules had made three new bugs. One slow clock was never put right, so a hold of 3 s lasted 13 s. Some groups of eight servers refused holds without end. So did a home whose clock had always been 2 s fast, beside older programs.

Their cases were rerun on real processes with the rules above:

| Case | Result |
|---|---|
| Restarts in turn or together, beside one older program | The hold stood, 2 runs of 2 |
| Reboots in turn: five new servers, or three with an older one that does not lead | It stood, 7 of 7 |
| Two members drained, or dead and repaired; one drained beside an older one that does not lead | It stood, 3 of 3 |
| One slow clock is corrected | A hold of 3 s lasted at most 3.2 s, 2 of 2 |
| Eight servers | No refusal once the first hold had ended, 1 of 1 |
| One clock 2 s fast in an upgrade | 17 holds were refused in the first 25 s, and none after, 1 of 1 |
| **The older program leads**, and the others reboot in turn | **The hold was lost in 2 runs of 4** |
| **It leads**, and one member is replaced | **Lost, 2 of 2** |
| One older program, and another member's **disk is wiped** | Lost, 2 of 2, before the rule for empty disks was added |

A tester of the core then found that the rule for reboots had made a new bug. A machine that was paused with its clocks during another's reboot passed its slow time on, so a hold was read 13 s late and new ones were refused.
The word of a member that has seen no jump was added for that. `NorDoesOneWhoseMachineWasPaused…` fails without it. That case then had neither fault in 2 runs on real processes, and four more runs of reboots in a jump kept their holds.

At feature level 2 with new programs only, a hold survived two servers rebooting in a jump while the third ran. It ended early if all three rebooted (2 runs of 2), or if two rebooted while the third restarted (2 of 2), as it did before these fixes. Nine random runs at that level, of restarts, reboots and pauses with right or wrong clocks, showed nothing worse than on the earlier program; no older release was run beside it. Both cases keep their hold since [a jump is stored on the disk](a-power-cut-after-a-correction.md), in one run each.

Somebody who wrote neither read `AResetThatWouldEndAHoldIsRefused` beside the test that it replaced, and found it as strict.

At feature level 2 with new programs only, holds kept their time in nine runs in which all or most of three, five or eight servers rebooted in a jump, also repeatedly or in stages. But if the jump was a fault and the clocks were right after the reboot, the servers went by the old time all the same: a hold was 13 s late, and new holds were refused, even after the last hold had ended, until `reset-time`. The earlier program did neither in 2 runs, nor did a later one, which keeps the stored jump up to date, in 1. A reader who did not write `AResetThatWouldEndAHoldIsRefused` found it as strict about the hold as the test that it replaced. After the fix for empty disks, a hold survived a wiped member beside an older program that did not lead in 30 runs of 30, against none of 2 before. It was still lost in 6 runs of 6 if the older program led, and in one of those the wiped server believed the jump. Seven runs of wipes, a repair and an upgrade with right clocks or one wrong one kept their holds' times.

## What is left

An older program follows any jump after ten minutes. As a leader it counts every clock from its first packet, and gives votes by its own rules. If two members run it, or it leads and is sent one later time, it logs that time. The others could refuse the entry only by stopping the group, and two older members do not need them.
A rebooted server cannot know that its clock has jumped before it has exchanged packets, and each of those carries its time.

## Known issue

Until an upgrade to feature level 3 is finished, a jump ahead of most clocks that lasts ten minutes can still end earlier holds early, so that their seats can be sold again. That happens if two of a group's servers run an older program. It can also happen if one does and leads the group while another reboots or is replaced.
Finish the upgrade before you correct the clocks. If one clock is over a second ahead during an upgrade, holds are also refused for eight times that error, and at most ten minutes, so check the clocks before you begin.
