# Below feature level 3, a lasting jump of the clocks ended the holds from before it

**Status: partly fixed.** A server whose groups have holds that they cannot shift no longer follows a jump ahead merely because it has lasted.

## How it showed

Found by a review of the fix of [L9](L9-hold-after-a-correction.md), and shown in a story. A cluster was kept at level 2, a hold of an hour was taken, and the clocks jumped by two hours. When the servers followed them, the hold was gone.

## Cause

To [shift its holds](wrong-clocks-end-holds.md#fix), a group must log entries that older programs do not know.

## Fix

Such a server goes on by its monotonic clock until those holds have ended on time, or the upgrade is finished ([`guarded_clock.h`](../src/control/guarded_clock.h)). No new holds are taken meanwhile, so the wait ends.
`status` advised `reset-time` there, which follows the jump at once. It now says to finish the upgrade first.

A server still follows a time that most others tell. Otherwise one slow clock could never be put right. An older program follows after ten minutes, whatever this one does.

## Cost

Below level 3, new holds are refused after a jump ahead until the longest hold has ended, where it was ten minutes. If the jump was a true correction of over ten minutes, request IDs that callers date are rejected for as long.

## Tests

`BeforeTheUpgradeIsFinished.AJumpIsNotFollowedUntil…` and `OrUntilItIs` lose their holds without the fix. The first has the case of the former expected failure. That one, `KnownIssueAHoldFromBeforeAJump…`, now runs `reset-time`.

## Known issue

Until an upgrade to feature level 3 is finished, a jump ahead of most clocks can still end earlier holds early, so that their seats can be sold again. That happens if the operator runs `reset-time`, or if most servers follow the jump because they run an older program or store no holds.
Finish the upgrade before you correct the clocks.
