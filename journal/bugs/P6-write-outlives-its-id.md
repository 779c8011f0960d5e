# P6: a write that was in doubt for over ten minutes blocked its client's later writes

**Status: fixed.** Such a write now ends as *unknown*, ten seconds after a home first calls its ID too old.

## How it showed

A put had a timeout of a day, and its client was cut off for eleven minutes. It went on retrying after the cut had healed. After some 60,000 later writes, the rest were refused.

## Cause

The library gives its own ID a new date once every attempt has been rejected. An attempt that was lost is never rejected. Meanwhile the open write kept its group from dropping any of the session's later results.

## Fix

`Engine::has_outlived_its_id`. The ten seconds let a late rejection of the attempt in doubt still settle the write. They equal the default timeout, so only a more patient write ends any sooner than it did.

## Cost

None, but that a rejection which comes later still no longer saves the write from being unknown.

## Tests

`WriteInDoubt.ThatOutlivesItsIdEndsLongBeforeItsDeadline`. Without the fix the write had not ended 30 s after it could reach its home again.

The original story, with a cut of eleven minutes and 100,000 later writes, now passes.

## Attempt to break it

Read only. A write that is given up this way is always in doubt, so it ends as *unknown* and never as *refused*, and its ten seconds start again once no attempt is in doubt. Nothing was found.
