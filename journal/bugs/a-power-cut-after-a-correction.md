# A power cut soon after a correction of the clocks ended every hold

**Status: replaced.** [Measured time](../measured-time.md) stores and guesses no jump. Holds gain at most the outage, and only if no synchronised clocks vouch for it. The rest describes release 0.4.0.

## How it showed

Found by a tester of the core. Three clocks were an hour slow, and were corrected. Five seconds later a hold of ten minutes was taken, and then all three machines rebooted. The seat was sold again 9 s into its hold, in 3 runs of 3.

## Cause

For ten minutes the servers ignore such a correction, and date holds by the old time. They kept the jump only in [a note on tmpfs](wrong-clocks-end-holds.md#if-only-the-processes-restart). After the reboot it counted as an hour that had passed.

## Fix

A server stores the jump in [its identity](../../docs/formats/identity.md), if a fellow member's clock bears it out, and brings that up to date every 2 s. It drops that once the jump is over, or its groups have logged it.
After a reboot it tells of a leap of that length, and its groups move their holds by as much of it as lies beyond their logged time. It tells of none if its clock is nearer to the time before the jump.
Below feature level 3, where holds cannot be moved, it goes on ignoring the jump, unless a fellow member's confirmed clock agrees with its own.

## Cost

Two fields in the identity, which older programs ignore, and a write of it every 2 s during a jump. If the jump was a fault that the reboot ended, holds may last longer by the smaller of the jump and the outage, since the servers cannot tell that from a correction.
Below level 3, the servers then ignore their right clocks, so new holds are refused until those have ended, and until ten minutes have passed or `reset-time` is run. A power cut within about a tenth of a second of the jump, before it is on the disks, is [a jump that nothing measured](wrong-clocks-end-holds.md#known-issue).

## Tests

`PowerCutInAJump.EndsNoHoldThatWasTakenAfterTheCorrection` loses its hold without the fix. `NorIfTheClocksComeUp…` and `BeforeTheUpgradeIsFinished.NorIsItBecauseAllReboot` have two of the cases below. Six more stories check that no hold is lengthened for nothing.
The tester's case keeps its hold on real processes. `PowerCutInAJump.KnownIssue…` is expected to fail.

## Attempt to break it

On real processes, holds kept their time through staggered starts, repeated cuts, a mix of restarts and reboots, two slow clocks of three, several steps and a cut right after `reset-time`. But a seat was sold again in 4 runs of 6 on eight servers when three that had never seen the jump started first, and in 1 of 5 on seven servers with one such; holds also ended early if the clocks came up 5 s short of a correction made 2 s before (2 of 2), and at feature level 2 (2 of 2). The fix newly made a hold late by the jump, 2 runs of 2 each, if the cut came a second after a brief jump had ended, or if a server that had died during the jump returned when the others rebooted.

The first version had trusted any confirmed fellow member, had given up on a clock that was short of the jump, and did nothing below level 3. Those three were mended, and so was the late clearing. The tester's scripts then kept their holds in 8 runs of 8. The server that died during the jump is the known issue below.

After the second fix, a tester's holds kept their time on real processes when servers that had never seen the jump started first (2 runs), when the clocks came up 5 s short, and when the cut came just after a brief jump. But a second power cut within half a second of the restart sold a seat again in 5 runs of 5, if the groups were too young to have a checkpoint; with one, it did not. The fix also made holds late that were on time before: by 10 to 20 s if one server had booted with a fast clock (4 runs of 4) or had outlived the others with one (3 of 3), and by 13 s if all clocks had been 20 s ahead for 12 s and were right after a cut of a second. Nine random runs of restarts, reboots and pauses, with right or wrong clocks, ended no hold early. A further change mended the second cut (2 runs) and the late holds (8 runs). But if slow clocks had been corrected by rebooting the servers in turn, it stored the jump only by chance, and a power cut then sold a seat again in 2 runs of 13, against none of 2 before that change.

Such a server has no witnesses for a while, so it now goes by every fellow member that it hears. The tester's script then found the jump on all three disks, and kept its hold, in 10 runs of 10, and the cases of the second cut and the late holds still passed.
`PowerCutInAJump.NorIfTheClocksWereCorrectedByRebootsInTurn` fails without that, and so do `NorIfThePowerIsCutAgain…`, `NorIfThatServerOutlives…` and `NorIfTheJumpWasLong…` without the changes before.

Once a jump was stored by the word of every fellow member that is heard, a hold survived a power cut after corrections by reboots in turn in 8 runs of 8 on real processes. Holds also kept their time in nine runs with one wrong clock, a brief jump, an absent or rolling member, or repeated cuts. Three random runs of restarts, reboots and pauses with wrong clocks ended none of 494 holds early or late. Four more cases ended as with earlier programs: two with a group that did not serve, one with new holds refused at feature level 2, and one with a hold 9 s late after a standstill.

## Known issue

If a server goes down while it is ignoring a jump ahead of most clocks, and later starts together with other members that have rebooted, holds can last longer by up to that jump, though the clocks are right again. That takes a power cut or a death within ten minutes of a jump, and is the price of never ending a hold early there. Erase such a hold if it matters. Below feature level 3, new holds may be refused too: finish the upgrade, and run `roamtree reset-time`.
