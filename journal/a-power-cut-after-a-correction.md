# A power cut soon after a correction of the clocks ended every hold

**Status: fixed.** A server keeps on its disk a jump ahead that it is ignoring, and after a reboot counts that jump as no time that has passed.

## How it showed

Found by a tester of the core. Three clocks were an hour slow, and were corrected. Five seconds later a hold of ten minutes was taken, and then all three machines rebooted. The seat was sold again 9 s into its hold, in 3 runs of 3.

## Cause

For ten minutes the servers ignore such a correction, and date holds by the old time. They kept the jump only in [a note on tmpfs](wrong-clocks-end-holds.md#if-only-the-processes-restart). After the reboot it counted as an hour that had passed.

## Fix

A server stores the jump in [its identity](../docs/formats/identity.md), unless its fellow members show that no other clock has made it. It drops that once the jump is over, or its groups have logged it.
After a reboot, if no fellow member can say what its clock has skipped, it [presumes a leap](two-restarts-forget-a-measured-jump.md#fix) of that length, and its groups move their holds by as much.
It presumes none if its clock is earlier than the jump had made it.

## Cost

Two fields in the identity, which older programs ignore, and a write of it at each end of a jump. If the jump was a fault that the reboot ended, and the power cut lasted longer than the jump was large, holds last longer by the jump.
The servers cannot tell that from a correction. A power cut within about a tenth of a second of the jump, before it is on the disks, is [a jump that nothing measured](wrong-clocks-end-holds.md#known-issue).

## Tests

`PowerCutInAJump.EndsNoHoldThatWasTakenAfterTheCorrection` loses its hold without the fix. The three stories after it check that no hold is lengthened for nothing. The tester's case keeps its hold on real processes.
