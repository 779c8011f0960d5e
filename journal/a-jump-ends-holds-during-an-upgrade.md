# Below feature level 3, a lasting jump of the clocks ended the holds from before it

**Status: partly fixed.** A server whose groups have holds that they cannot shift no longer follows a jump ahead merely because it has lasted.

## How it showed

Found by a review of the fix of [L9](L9-hold-after-a-correction.md), and shown in a story. A cluster was kept at level 2, a hold of an hour was taken, and the clocks jumped by two hours. When the servers followed them, the hold was gone.

## Cause

To [shift its holds](wrong-clocks-end-holds.md#fix), a group must log entries that older programs do not know.

## Fix

Such a server goes on by its monotonic clock until those holds have ended on time, or the upgrade is finished ([`guarded_clock.h`](../src/control/guarded_clock.h)). A home that runs this program takes no new holds meanwhile, so the wait ends.
`status` advised `reset-time` there, which follows the jump at once. It now says to finish the upgrade first.

Nor does it follow because other servers have. One slow clock is still put right, by its groups' logged times. An older program follows after ten minutes, whatever this one does.

## Cost

Below level 3, new holds are refused after a jump ahead until the longest hold has ended, where it was ten minutes. If the jump was a true correction of over ten minutes, request IDs that callers date are rejected for as long.

## Tests

`BeforeTheUpgradeIsFinished.AJumpIsNotFollowedUntil…`, `NorIsItBecause…` and `OrUntilItIs` lose their holds without the fix. The first has the case of the former expected failure. That one, `KnownIssueAHoldFromBeforeAJump…`, now runs `reset-time`.

## Attempt to break it

A tester found the replacing tests stricter. With three new servers, holds survived restarts, reboots and three ways of finishing the upgrade.
But once one server had followed, because it was older or had no holds, it pulled the rest along when a member was away, and a seat was sold again in 7 runs of 10. The rule about other servers was added for that.
The case with a member down then kept its hold. Three of four runs with restarts or reboots still lost it. The likely cause is that a starting server follows before it has applied its log and seen its holds. No fix for that has been tried.

## Known issue

Until an upgrade to feature level 3 is finished, a jump ahead of most clocks can still end earlier holds early, so that their seats can be sold again. That happens if the operator runs `reset-time`, or two of a group's servers run an older program. It is also likely if its servers restart after any other has followed the jump.
Finish the upgrade before you correct the clocks.
