# T16: one clock that skipped ahead showed holds half ended

**Status: fixed.** A part's time is a span, from what most of its votes say to what the latest says.
Parts whose spans meet run their steps again as of the same time, and the widest span puts the instant off for all parts.

## How it showed

A tester of holds let one follower's clock skip by 0.3 s. An `atomic` then found one of two holds that had the same end. [T13's fix](T13-holds-that-end-in-turn-starve-an-atomic.md) had brought this, and no release had it.

## Cause

The deciding home kept only the latest vote that a part told. One stray vote made that group seem ahead, so it got an instant of its own.

## Fix

`common_time_ms` goes by both times that the answer holds. To go by the earlier alone was rejected: of two votes, the later may be the right one.

## Test

`CommonTime.IsTheSameBesideAStrayVote` and `.IsPutOffAlikeInGroupsWhoseTimesDiffer` failed before the fix. The tester's script passes. Three stories with a skipping clock passed without the fix too, so none was kept.

## Cost

Until the stray vote is anchored, a second run waits in all its groups, not only in one, for the holds that end within the skip.
