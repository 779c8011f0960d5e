# L10: a rolling restart during a brief jump of the clocks erased every hold

**Status: fixed.** After a start, a server's clock counts for nothing until it has been compared with those of the servers that were running. If it differs, the server takes their time,
and treats its own as a jump that is being ignored. Servers that start together, with no running one in reach, still believe their clocks, [which cannot be helped](wrong-clocks-end-holds.md#what-cannot-be-fixed).

## How it showed

Found by the audit before this round. All clocks were two hours ahead for a minute, which the servers ignored. They were restarted one after another meanwhile, and a hold of an hour was erased.

## Cause

The guard lived in the process. A server that started believed its own clock, though both its peers told another time.

## Fix

Packets carry the standing of the sender's clock (`guarded_clock.h`).

- A *starting* clock is left out of every group's time. So two servers that restart together cannot second each other, and a home cannot log their word.
- A clock is *confirmed* once it has agreed with the others'. Only those are witnesses, so one wrong clock is not copied by the servers that start after it.
  It is compared again about every second, and is no longer confirmed once it has fallen behind the others.
- An earlier time ends no hold, so it is taken from the median of the witnesses, be that one after half a second. A later time is taken only if every server that shares a group with this one tells it.
- A witness must have echoed a stamp of this process, and the difference must be proved by that round trip. So no delay or pause makes a right clock seem wrong.

With no witness, a server believes its clock once it has heard all its groups' members, or two seconds after it heard the first and one of its groups had a leader.

## Cost

- A restarted server's clock counts a round trip later, and up to two seconds later if there is no witness and a member is away. A group that needs that clock takes and ends no hold meanwhile.
- A restart no longer makes a server follow a true correction. `roamtree reset-time` does.
- One new field in packets between servers. An older server sends none, and is taken for a witness.

## Tests

Without the fix, `DoubtfulTime.ARollingRestartDuringAJumpEndsNoHold` and `NorDoTwoRestartsAtOnce` lost their hold, and `ARollingRestartDuringAJumpBack…` had its hold refused.
`ServersThatStartDoNotTakeTheTimeOfOneWrongClock` passes either way, and guards against the fix's own danger. The original story now passes.

Clocks that are wrong when all servers start are [still believed](wrong-clocks-end-holds.md).

## Attempt to break it

**The fix had brought a new bug, which is fixed.** A clock stayed confirmed for ever unless it jumped, and a starting server took an earlier time from the first witness that it heard. So one clock that had fallen behind
by small steps, or in a pause of its machine, was copied at an ordinary restart. With two of three clocks slow, no hold ended. A confirmed clock is now checked again, and a starting server waits half a second for a second witness.
`DoubtfulTime.NorThatOfOneWhichHasFallenBehindWithNoJump` and `NorThatOfASlowOneWhichIsHeardFirst` failed before that.

**Two more cases ended a hold early, and are fixed.** Both were found by a review of the fix, and the story of each lost its hold.

- Two members started ahead together, and the third was silent for two seconds. They believed their clocks, though they could serve nothing without the third. The two seconds now begin only once a group has a leader (`TwoThatStartAheadOutOfTheThirdsReach…`).
- Two members started behind, and dated holds in the past. They still do, since a later time is taken only from two or more witnesses. But their correction is now [a leap](wrong-clocks-end-holds.md#fix), which moves those holds' ends,
  also if it comes with another restart (`TwoThatStartBehind…`, `SoItDoesIfTheyAreCorrectedByARestart`).

By reading only: a stall of the starting server does not use up its wait, since the echoes are there when it wakes. An older server always counts as confirmed, so during an upgrade one slow clock can still be copied by two servers that start together.
That delays or refuses holds, and ends none.

The mending was reviewed in turn, by reading only. A delayed packet cannot make a right clock seem to have fallen behind, and one clock that is ahead cannot either, since it takes two confirmed witnesses.
With the third member out of reach, a server forgets its only witness if that one restarts within the half second. The two then count as having started together.
