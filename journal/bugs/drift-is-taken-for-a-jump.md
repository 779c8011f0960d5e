# Holds ended 3 s late after a server with a slow monotonic clock restarted

**Status: fixed.** [Measured time](../measured-time.md) takes nothing for a jump. The rest describes release 0.4.0.

## How it showed

Found by the check of the promises, once. Every wall clock was right, and one server's monotonic clock was 9% slow, which is within the allowed drift.
That server logged a jump of 4 s as it started, and followed it 13 ms later. Another had rebooted half a second before. Two groups then leapt by 3 s, and a hold was seen 2.96 s late.

## Cause

A restarted process carries on from a note of its last reading of both clocks, and allows no drift for the note's age (`guarded_clock.cc`). At 9%, a note that is 12 s old makes a jump.
In that run the server had been down only briefly, but its disk was being replaced again and again. It probably found the note of a disk from 39 s before. That was not confirmed.

The others bear its wall clock out, so it follows the jump and tells of a [leap](wrong-clocks-end-holds.md#fix). One member's leap moves nothing. But a member that has just rebooted cannot know what its own clock skipped, and presumes the same leap.
If it does so before the group has logged a later time, the two are a majority, and the group moves its holds.

## Why it is not fixed

The restarted server sees the same if its monotonic clock is right, and the wall clocks jumped by 4 s while it was down. If it allowed for drift, such a jump would end holds early by up to a ninth of its time away. It takes the side on which no seat is sold twice.

That proves nothing for the group. Its third member kept running and saw no jump, and the other two could take its word when their clocks agree with it. That was not tried.

## Tests

`DoubtfulTime.KnownIssueAHoldEndsOnTimeAfterADriftBesideARebootedMember` is expected to fail. Its hold ends on time without the drift, or without the reboot.

## Known issue

If a server's monotonic clock runs slow, and loses over a second while its process is down, and another member of its group reboots just as it starts again, that group's holds can last longer by what the clock lost. That takes 12 s at 9%, and hours with an ordinary clock. No seat is sold twice. Restart one server at a time, and erase such a hold if it matters.
