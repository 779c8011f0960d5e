# Holds ended late after a machine was paused with its clocks, while another member was away

**Status: a stated limit.** Of two clocks that differ, a group must go by the earlier. With [measured time](../measured-time.md) a slow wall clock costs nothing, and a pause lengthens only the holds from before it. The rest describes release 0.4.0.

## How it showed

Found by two seeds of the simulator among about 12,000. In 71010867 a machine was paused with its clocks for 2 s, and another member was killed. A write met a hold 41 ms after its end.
In 71001771 the pause was 1.1 s, and a scan showed a hold 504 ms after its end. The paused server had just woken, and only a server that had just been replaced could reach it. That seed was read from its log, and not traced further.

## Cause

The paused machine's system clock is put right when it wakes. Its server sees a jump, and ignores it until others bear it out. If it hears only one other member, the group's time is that of the slow server.
When that server does follow, the group takes it for a [leap](wrong-clocks-end-holds.md#fix), and its holds stay late by the pause.

## Why it is not fixed

Member C is down, and A's system clock jumps ahead by an hour, to the time that B tells.

| Run | A | B | A hold of half an hour from before must |
|---|---|---|---|
| 1 | Was paused for an hour, and is now corrected | Is right | Have ended |
| 2 | Was not paused, and is now wrong | Rebooted with a clock that is an hour ahead | Still stand |

If B has also rebooted in run 1, the two see the same in both runs. They take the side on which no seat is sold twice.
If B kept running, its monotonic clock does tell the runs apart, unless that clock is the faulty one. Using that was not tried.
Calls could also wait instead of showing such a hold, as they do if [the clocks are within a second](late-reads-beside-a-dead-member.md). That was not tried either: the hold would end no sooner, and one fast clock would then stop all reads of holds.

## Tests

`DoubtfulTime.KnownIssueAHoldEndsOnTimeAfterAPauseBesideADeadMember` is expected to fail.

## Known issue

If a machine is paused with its clocks for over a second, or its clock is that slow, while another member of its group is down or out of reach, that group's holds can last longer by as much. No seat is sold twice. Start the other member, and erase such a hold if it matters.
