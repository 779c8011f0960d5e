# V13: a watch that began within an `atomic` called the rest an instant

**Status: fixed.** A watch with neither rows nor whole instants checks whether any write was under way as it began. If it cannot rule that out, its token says so, and it never claims an instant.

## How it showed

The developer of [V2](V2-half-an-atomic-as-an-instant.md) left it open. Such a watch missed an order, and showed its seat. A resume with `whole_instants` called that an instant.

## Cause

Each group begins at a moment of its own, and a mark vouches only for where the changes end.

## Fix

`client/beginning_check.h` begins a second time, and looks for pins, and for changes between the two. That costs such a watch one more round trip, unless its range is in one group and has no pins.
Any change counts, since the stream does not say which are parts of an `atomic`. So a plain watch that begins on a busy range loses `is_instant`, though `whole_instants` still ends its batches at marks.
A token of 0.7.0 does not say how its watch began, and is believed as before.

## Test

`WatchBeginning`: `AWatchThatBeganWithinAnAtomicNeverClaimsAnInstant` and `NorDoesOneWhoseGroupsBeganOnEitherSideOfAnAtomic` fail without the fix. `WatchClaims.ATokenWithinAnAtomicIsNoInstant` shows that a quiet beginning keeps its instants.
