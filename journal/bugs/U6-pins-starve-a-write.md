# U6: with no fault, others' pins starved a claim, a load and a wide atomic

**Decision.** A write that pins hold up reserves all its keys in the group, and no later attempt may pin those.
A later attempt waits if it holds no pins, and otherwise gives way.
Only the 32 earliest waiters have reservations, and none that waits for a pin over half a second to a second old.
A claim with steps elsewhere follows wait-die like any attempt, and no longer always gives way.
Reservations are in the home's memory, so no feature level is needed.

## Who found it, and how it showed

A tester of purchases. At 900 renewals of holds a second, every claim in a half-empty hall was refused at its deadline. So were a load beside readers, and an `atomic` on 500 keys beside small ones.

## The cause

A write went on only at a moment when none of its keys had a pin. A waiter kept out only shared pins, only from keys that were pinned already, and not at all if it was a load or a claim.

## The fix

[`reservations.h`](../../src/home/atomic/reservations.h) has the rule. It replaces `is_wanted_until_turn`.

- A reservation is renewed in each turn, so one whose write has left by any way lapses at once. After a wait of 40 ms it lasts 250 ms more, which carries it through a refusal and a retry.
- An attempt's age came from its request ID's date, so callers who make their IDs early would have passed every reservation. The date now counts only within 250 ms of the group's time.
- A write does not keep its reservation while its parts are being prepared. That was rejected by argument: a claim with a step in a dead group would stop its whole hall. It reserves again if its decision must wait.
- Order by arrival was rejected too. Two groups would then disagree on which of two attempts is first.

## Cost

A group with no pins pays nothing. A `PREPARE` is hashed once, and each of its keys is compared with at most 32 reservations.
When a deciding group dies, the other keys of a write that waits for its pin take no new pins for up to a second.

## Tests

`tools/sim/pin_turn_test.cc`. All eight cases of `PinTurn` fail without the fix.
