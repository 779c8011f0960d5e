# L4: one old disk, copied after a rescue, serves alone and overwrites two sound disks

**Status: fixed.** A replica whose best log names one voter, which has restarted, does not recover by itself. It waits for a better log from another server, for `--trust-disk`, or for another rescue, and `status` says so.

## How it showed

The survivor of a rescue was backed up while it was the only voter. Long after the group had grown back, that backup was restored and started first. It sold a seat again, and the other two took its log.

## Cause

A lone voter had nobody to ask, so both its surveys ended at once.

## Fix

`Survey::may_lack_commits` holds for a lone voter that is recovering, whoever asks, and whether or not a second member is joining. Hearing from the servers that the old directory names was considered and refused:
they may be the lost ones, back with empty disks, and can vouch for nothing.

## Cost

Between a rescue and the promotion of a second voter, an honest restart of the survivor stops its groups until the operator says `--trust-disk`.

## Tests

`GoingBack.ADiskFromWhenItsServerWasTheOnlyVoterAnswersNothing` and `GoingBack.TheOnlyVoterNeedsTheOperatorsWordAfterARestart` both fail on 2d7bd97. The original stories pass. On real processes, the restored disk answers nothing and no key is lost.

## Attempt to break it

- The [model](../model-check.md) broke the first draft, which took a voter for lone only if nobody was joining. That was mended before the fix was merged, and the model then found nothing.
- `GrowthAfterARescue` restores or empties the survivor's disk at each of seven steps of the growth, under writes. All seven restored cases gave wrong answers before the fix, and none does now.
- `after-a-rescue` in the simulator gave wrong answers in 4 of 40 seeds before the fix. After it, 260 of 260 passed.
