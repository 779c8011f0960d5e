# L9: a hold that was taken after the clocks had been corrected ended early

**Status: fixed.** When a group follows a correction of its clocks, it [moves the end of each hold](wrong-clocks-end-holds.md) by as much. Below feature level 3 it cannot, and takes no hold until the jump is over or followed.

## How it showed

Found by the audit before this round. The clocks were an hour slow, and were corrected. Two seconds later a hold of 30 minutes was confirmed. It was erased at once by `roamtree reset-time`, which `status` advised,
or else ten minutes later, when the servers followed the correction. Its seat was then sold again. Every system clock had been right since before the call.

## Cause

A server [ignores a jump](../replaced/wrong-time.md) for ten minutes, and cannot tell a fault from a correction. It dated holds by the old time, and then leapt past their ends.

## Fix

From feature level 3, the group logs that leap, and [shifts its holds](wrong-clocks-end-holds.md#fix). It does not matter whether a hold was taken before the correction or after it, nor whether the clocks were corrected together.
The systemd unit is ordered after `time-sync.target`.

The first fix dated a hold by the later of the two times, or refused it if they were over a minute apart. That [made holds late](late-holds-after-a-brief-jump.md) after a brief jump, and has been removed.
The two tests of a brief jump that it had replaced are back as they were.

A review found that this left no guard below level 3, in a cluster whose upgrade is not finished. There, packets now tell of a jump that is being ignored, and the home refuses a hold
unless a majority of the clocks are known to stay where they are ([`member_clocks.cc`](../../src/home/time/member_clocks.cc)). A member that is silent, or runs an older program, may have made the same jump as any other.
Such a hold first waits for every member to speak. No date is right both for a brief jump and for a correction, so a refusal is the only answer that is never wrong.

## Cost

That of [the leap](wrong-clocks-end-holds.md#cost). Below level 3, holds are refused for as long as a jump ahead is ignored, though it prove brief. That is at most ten minutes, unless [earlier holds remain](a-jump-ends-holds-during-an-upgrade.md).
One clock's jump is enough for that if another member is down or runs an older program. One more field in packets between servers, which is absent while all is well.

## Tests

Without a fix, `DoubtfulTime.AHoldTakenAfterACorrection…` and the stories `SoDoesOne…` after it lose their holds. `OneClockThatJumpsAheadChangesNothing` passes either way, and guards the promise about one wrong clock.
`AfterALargeCorrection…` required the first fix's refusal. It is now `SoDoesOneTakenAfterALargeCorrection…`, which requires the hold to be confirmed and to end on time. The three original stories pass.

Without the guard below level 3, the first four stories of `BeforeTheUpgradeIsFinished` lose their holds. `test_a_hold_taken_after_a_correction_in_the_middle_of_an_upgrade` runs the case on real processes.

## Attempt to break it

A tester of the clocks made 19 runs on real processes at level 2. Three slow clocks were corrected in random order, by steps, restarts, reboots and pauses.
None of about 3,300 holds that were taken after the last correction had an end more than 1 ms early, and holds were refused only until the jump was followed. With one wrong clock alone, none of 11,500 was refused.
That tester ran no cluster with an older program. Another did, and found that holds were accepted during the jump, presumably by a home that ran the older one.
