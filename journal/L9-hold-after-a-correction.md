# L9: a hold that was taken after the clocks had been corrected ended early

**Status: fixed.** A server that is ignoring a jump of its clock says so in its packets. While most of a group's members ignore a jump ahead, a new hold
counts from the later time. If the jump is over a minute, the hold is refused. So a brief jump ahead no longer leaves new holds untouched: safety won.

## How it showed

The clocks were an hour slow, and were corrected. Two seconds later a hold of 30 minutes was confirmed. It was erased at once by `roamtree reset-time`, which `status` advised,
or else ten minutes later, when the servers followed the correction. Its seat was then sold again. Every system clock had been right since before the call.

## Cause

A server [ignores a jump](wrong-time.md) for ten minutes, and cannot tell a fault from a correction. It dated holds by the old time, and then leapt past their ends.

## Fix

Each member has two times while it ignores a jump ahead. The group's time can reach no further than the median of the later ones, so a time to live counts from that
(`MemberClocks::hold_start_ms`). One clock that jumps does not move that median. If the start is over a minute beyond the group's time, the write is refused, and the outage `clocks_disagree` says what to do.
A minute keeps holds going through the usual steps of a time daemon, and bounds how long a seat can be kept needlessly.

All clocks may be corrected in the same instant, when the home's word of the others is still from before. So after a jump of its own clock, a home dates no hold until each member that it hears
has echoed a later stamp. That takes a heartbeat.

The systemd unit is now ordered after `time-sync.target`, and `status` says that following a jump ends the holds whose time has then come.

Keeping both promises would need holds that are judged by a time which never leaps, in rows, slices, loads and replies. That was not tried.

## Cost

- While two of a group's three clocks are ignored for a jump ahead, new holds last longer by the jump if it was a fault, or are refused if it is over a minute. That ends when the clocks go back,
  when the operator runs `reset-time`, or after ten minutes. With one member down, one such clock is enough. Reads and other writes are served.
- Packets between servers have two new fields, which are absent while all is well. An older server ignores them and sends none, so a group is protected once its members are upgraded.

## Tests

Without the fix, `DoubtfulTime.AHoldTakenAfterACorrection…`, `SoDoesOneTakenInTheSameInstant` and `SoDoesOneWhoseHomeSawNoJump` each lost their hold, and `AfterALargeCorrection…` had it confirmed.
`OneClockThatJumpsAheadChangesNothing` passes either way, and guards the promise about one wrong clock. The three original stories now pass, since their holds are refused.

A hold that is taken *before* most clocks are corrected is [another matter](wrong-clocks-end-holds.md).

## Replaced tests

`WrongTime.ABriefJumpIsHarmlessThoughTheHomeDiesInIt` and `test_a_brief_jump_is_harmless` required a hold to be confirmed, and not lengthened, while most clocks were a day ahead. The servers see exactly the same
when the clocks have been put right by a day, so that required this bug. Both now require that the hold is refused, that a write with a caller's ID is served meanwhile, and that a hold
lasts just its time once the clocks are back. Every other check is unchanged, the jump back included.

## Attempt to break it

By reading only. No way was found to end a hold early if most clocks were corrected a heartbeat or more before it, or all in one instant. A window is left when they are corrected at different times: the home learns of another member's jump only from that member's next packet,
up to 60 ms later. A hold that is taken in between is dated like one taken just before the jump, which is [the open case](wrong-clocks-end-holds.md).

Both replaced tests required the bug. The new ones keep every other check, and add that the refused hold left nothing behind and that holds last their time again afterwards.
The promise "a brief jump is harmless" became "ends no hold", with new holds refused or lengthened by at most a minute meanwhile. That is the trade that safety needs, and no more.
