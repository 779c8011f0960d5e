# F9: a rescue ran a retry twice, or kept the older rows

**Decision.** From level 7, a group that was revived or went back bars every request ID that is dated before the rescue. So do the ranges that a rescue empties.
A retry whose record survived still gets its result, and any other is unknown.
From level 8 keys are stamped as they move, which tells a rescue which of two copies has the newer rows.

- **Found by** a reader of the journal.
- **How it showed.** In a story, the retry of a write that the last copy had missed ran again, over a later write.
- **Cause.** Such a copy has not seen the ID's date, so barring its used dates is not enough.
- **Fix.** The settlement carries the rescue's time, by most clocks. An ID that a fast clock dated later than that is not covered, since barring the future would refuse every new ID.
- **Cost.** A write that was refused during the outage, and is repeated with its old ID, is unknown too.
- **Test.** `Rescue.ARetryOfAWriteThatTheLastCopyMissedDoesNotRunAgain`.

R41, R42 and R44 closed three gaps in this. By reading, one is left: a last copy from before its group logged level 7 sets no bar.

## The older rows

A sound source has keys sealed for a retired group, a revived group claims them at a later epoch, and group 0 has forgotten their route. Two histories give the same answers to the rescue:

1. The retired group adopted the keys, and passed them on. The revived group has the newer rows.
2. It never did. The revived copy is from before its group gave those keys to the source, and it ends in an adoption of their neighbours that was never committed, which raised their epoch.

So no rule on those answers is right in both. Believing a claimant that has adopted something from the retired group fails in the second, where it would cost a sound group its rows. The same holds between two revived groups.

**Cause.** An epoch belongs to a branch, and an adoption raises it for the neighbours that the slice is joined to, even if that entry is never committed.

**Fix** (`group/move_clock.h`). Each group has a logical clock, a slice carries its reading at the seal, and the adopted keys alone get a stamp above that. Refused keys get a higher one still, which outranks a copy that wrongly ends in their adoption.
The settlement, the refill from orphans and `backup-orphans` all compare stamps (`routing/recency.h`). A sound source yields its sealed keys to a stamp that only a further move can have made, whether or not the target or group 0 remembers.

To keep every key's stamp would have taken a range for each slice ever adopted. Instead each adoption's entry states a reading that is known to be committed, and all earlier arrivals merge into that.

**Cost.** Feature level 8, a few bytes in each move's entries, and the bounds of the latest arrivals in each checkpoint. Keys that last moved below level 8 have no stamps that tell their copies apart, so for those the two histories above remain alike, and epochs decide as before.

**Tests.** `Rescue.GivesEachKeyToTheCopyWithItsNewestValue` revives four groups from random copies of their logs, some of which end in adoptions that were never committed. `Settlement.ASliceIsFollowedPastARetiredGroupThoughGroup0WasRevived` was expected to fail; its claims now have stamps, and it checks both histories. `Settlement.KnownIssueASliceWithoutStampsIsFollowedThereToo` keeps the case without stamps, and is still expected to fail.
`SalvageOfAFullTable.NamesTheKeysOfASliceThatWasRefusedForIt` expected the older value, which was this bug, and now expects the newer.

**Those keys are now named.** If a revived group gives up a copy that only epochs tell from the one that is kept, the rescue marks the keys `STALE` (`doubtfully_settled`). `Settlement.KeysAreNamedIfOnlyEpochsTellTheirCopiesApart` has both histories' claims.
