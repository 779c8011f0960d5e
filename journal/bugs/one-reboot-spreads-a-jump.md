# One rebooted server made two restarted ones follow a brief jump

**Status: fixed.** A clock that carries on from its note now counts while its server starts, and one rebooted clock cannot outvote it.

## How it showed

Found by a tester of the core. All clocks jumped by an hour for 10 s. Meanwhile two servers restarted, and then the third, which had rebooted. All followed the jump at once, in 3 runs of 3.
Once the clocks were right, the cluster refused holds and request IDs until `reset-time`. With a jump back, holds ended up to 25 s late.

## Cause

A starting server's clock counted for nothing, though it had measured the jump. So the rebooted server believed its own, and was then the only one that the other two counted. One server may outvote a clock that is not yet confirmed.

## Fix

A starting server that tells of a jump has a note, so its time counts in the vote. And a clock that has carried on from a note is outvoted only as a confirmed one is, until it follows a jump (`guarded_clock.cc`).

## Cost

If only two servers are up, and neither's clock is confirmed, a restarted one ignores a true correction for the full ten minutes.

## Tests

`DoubtfulTime.OneThatRebootsInABriefJump…` fails without the fix. On real processes the tester's case follows nothing, and its holds end on time.

## Attempt to break it

The case was rerun with a jump ahead and one back, once each, and the cluster stayed healthy and kept its holds. If two of the three servers reboot, it still refuses callers' request IDs afterwards, as before the fix. In 21 random runs of restarts, reboots and pauses with right clocks, one wrong one or brief jumps of all, each also made on the earlier program, the new one did no worse; holds ended early in one run, at feature level 2, against six runs before.
