# P3: on a busy or slow link, resends drove answers to nothing, and a backup failed

**Status: fixed.** An attempt is not repeated while its link is seen to work through a queue that the attempt may be in, and such a queue narrows
the client's windows. A dead or paused server shows no such sign, so a fail-over waits no longer than before.

## How it showed

A steady load took 60% of a 100 Mbit/s link. After one stall of the client, almost no call was answered for as long as the load lasted. Over 2 Mbit/s, a scan
and a backup of 3 MB were refused as unavailable.

## Cause

An attempt was repeated after a fixed 200 ms, though its answer was queued on the link. The repeat's answer joined the same queue. Only a server's own load
narrowed a window, and a link marks nothing.

## Fix

[`client/transit.h`](../../src/client/transit.h) has the rule. There are two signs of a queue:

- A long transfer is under way. The last read ended in the middle of a packet, or many written bytes are being acknowledged bit by bit.
- Results of reads come over 150 ms later than the path explains. A home answers a read sooner than that, or refuses it. Writes do not count, since a slow disk makes them late too.

Either extends the attempt, until the link has been still for a whole timeout, or has brought the answer to a request that left 100 ms later. That
last rule is what keeps a fail-over through a live follower quick, which [an earlier design](../replaced/overload.md) doubted could be done. Fetches and version checks wait in the same way.

The simulator has a new fault, a narrow link for one client.

## Cost

Two system calls when an attempt times out. No format changed.

A deadline is still a deadline. A scan comes in pieces of 256 KiB, and its timeout counts from the last piece. So below about 0.2 Mbit/s
it needs a longer timeout than the default. A link that drops packets [made scans fail below 2 Mbit/s](scans-fail-on-a-lossy-link.md), which is now partly fixed.

## Tests

Without the fix means here with both signs switched off.

| Test | Without the fix |
|---|---|
| `NarrowLink.MakesAScanSlowButSendsNothingTwice` | Refused after 252 of 1,000 rows |
| `NarrowLink.NorDoesALoad` | Unknown, after sending 1.7 MB for 0.5 MB |
| `NarrowLink.RecoversFromAStallOfItsClient` | Six seconds after the stall, no call of 200 was quick |
| `NarrowLink.DoesNotHideTheLossOfAHome` | It passed. It guards the fail-over |

On real links, the stalled client was back at a median of 1 ms within five seconds, with no refusal and no retry. Over 2 Mbit/s the backup and the scan each took 15 s, and the scan received 3.5 MB for its 3 MB.

Twenty clients that shared a gigabit link recovered within ten seconds, with no refusal.

## Attempt to break it

Read: both signs of a queue, for a server that is killed, paused or cut off in the middle of a packet. Each sign stops with the server, so its attempt is repeated at most one timeout after the failure, as before.

Run with TLS and host names, over a real link of 1 Mbit/s each way: a scan and a load of 1 MB each took 8.3 s, with no retry and under 1% of extra bytes.
The runs [for P2](P2-short-timeouts-never-leave-a-bad-home.md) also passed. Fail-over was not timed against the older code.

`PlanOfTwoSurges.DoesNotPutBothOnOneServer` failed after this fix, and now reads the owners at one instant. That change is right: the old checks let time pass with no load, in which a join is correct, and
the seeds and both limits are the same. Its limit of time has since been made strict again ([S1](S1-a-surge-is-spread-late.md)).
