# After a server's round trip grew, an idle cluster refused reads as overloaded

**Status: fixed for a process that carries little.** It takes a longer round trip for the length of the path after a second (`flow/path.cc`). No answer was ever wrong.

## How it showed

Found by a tester who attacked [the fix for far members](a-far-member-makes-no-majority.md); it is older than that fix. One of three servers restarted with a round trip of 200 ms. For 25 s some clients' reads ended as overloaded, while `status` said serving.
With a near server dead, writes and scans failed too. Servers that were as far apart from the start refused nothing.

## Cause

This is from reading, and the times fit. `Transport::would_clog` takes a round trip that is well over twice the path's least for a queue. That least value rises by only 2 ms a second, and outlasts the link.

## Fix

`Path` watches each run of round trips that are 40 ms longer than it can explain. The shortest becomes the path's length if the run has lasted a second, is steady, and the whole process has carried at most 64 KiB in a round trip.
That mends both users of the least value. The traffic of all paths counts, because a queue on this machine delays a quiet link too. Steadiness is asked for so that a queue on a narrow link does not raise the length step by step.
The cost is that a steady queue which other programs cause is taken for distance, until it drains.

## An attempt that failed

`would_clog` compared with the round trip that was last measured while under 32 KiB were sent in twice that time, if that was above the least. The story still had 121 of 200 reads fail.
So the cause above is not the whole of it. The same least value also decides what the signal calls unexplained delay, which narrows clients' windows.

## Tests

`FarServers.ServeAtOnceWhenTheirRoundTripHasGrown` fails without the fix. `Paths.TakeALongDelayForAQueueOnlyWhileThereIsTrafficToFillIt` guards the other side.

## What remains

A process that goes on carrying more than that, which is 320 KB/s at 200 ms, cannot tell a longer path from a queue that it feeds. It sheds calls as in an overload, until its traffic has fallen that far for a second, or the length has risen by itself.
`FarServers.KnownIssueServeAtOnceWhenTheirRoundTripHasGrownUnderLoad` is expected to fail. It also requires that the refusals have ended about ten seconds later.
