# F9: a rescue ran a retry twice, or kept the older rows

**Decision.** From level 7, a group that was revived or went back bars every request ID that is dated before the rescue. So do the ranges that a rescue empties.
A retry whose record survived still gets its result, and any other is unknown.
Which of two groups has the newer rows is still open, where the rescue has lost the evidence.

- **Found by** a reader of the journal.
- **How it showed.** In a story, the retry of a write that the last copy had missed ran again, over a later write.
- **Cause.** Such a copy has not seen the ID's date, so barring its used dates is not enough.
- **Fix.** The settlement carries the rescue's time, by most clocks. An ID that a fast clock dated later than that is not covered, since barring the future would refuse every new ID.
- **Cost.** A write that was refused during the outage, and is repeated with its old ID, is unknown too.
- **Test.** `Rescue.ARetryOfAWriteThatTheLastCopyMissedDoesNotRunAgain`.

R41, R42 and R44 closed three gaps in this. By reading, one is left: a last copy from before its group logged level 7 sets no bar.

## Still open: the older rows

A sound source has keys sealed for a retired group, a revived group claims them at a later epoch, and group 0 has forgotten their route. Two histories give the same answers to the rescue:

1. The retired group adopted the keys, and passed them on. The revived group has the newer rows.
2. It never did. The revived copy is from before its group gave those keys to the source, and it ends in an adoption of their neighbours that was never committed, which raised their epoch.

So no rule on today's answers is right in both. Believing a claimant that has adopted something from the retired group fails in the second, where it would cost a sound group its rows. The same holds between two revived groups.
A fix needs each branch to carry the moves by which its keys came, which changes slices and checkpoints. That was not built.
`Settlement.ASliceIsFollowedPastARetiredGroupThoughGroup0WasRevived` is expected to fail.
