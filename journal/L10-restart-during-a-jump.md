# L10: a rolling restart during a brief jump of the clocks erased every hold

**Status: fixed.** After a start, a server's clock counts for nothing until it has been compared with those of the servers that were running. If it differs, the server takes their time,
and treats its own as a jump that is being ignored. Only a start of all servers together still believes the clocks.

## How it showed

All clocks were two hours ahead for a minute, which the servers ignored. They were restarted one after another meanwhile, and a hold of an hour was erased.

## Cause

The guard lived in the process. A server that started believed its own clock, though both its peers told another time.

## Fix

Packets carry the standing of the sender's clock ([`guarded_clock.h`](../src/control/guarded_clock.h)).

- A *starting* clock is left out of every group's time. So two servers that restart together cannot second each other, and a home cannot log their word.
- A clock is *confirmed* once it has agreed with the others'. Only those are witnesses, so one wrong clock is not copied by the servers that start after it.
- An earlier time ends no hold, so it is taken from the median of the witnesses, be that one. A later time is taken only if every server that shares a group with this one tells it.
- A witness must have echoed a stamp of this process, and the difference must be proved by that round trip. So no delay or pause makes a right clock seem wrong.

With no witness, a server believes its clock once it has heard all its groups' members, or two seconds after it heard the first.

## Cost

- A restarted server's clock counts a round trip later, and up to two seconds later if there is no witness and a member is away. A group that needs that clock takes and ends no hold meanwhile.
- A restart no longer makes a server follow a true correction. `roamtree reset-time` does.
- One new field in packets between servers. An older server sends none, and is taken for a witness.

## Tests

Without the fix, `DoubtfulTime.ARollingRestartDuringAJumpEndsNoHold` and `NorDoTwoRestartsAtOnce` lost their hold, and `ARollingRestartDuringAJumpBack…` had its hold refused.
`ServersThatStartDoNotTakeTheTimeOfOneWrongClock` passes either way, and guards against the fix's own danger. The original story now passes.

Clocks that are wrong when all servers start are [still believed](wrong-clocks-end-holds.md).
