# After a server's round trip grew, an idle cluster refused reads as overloaded

**Status: open.** It passes by itself. No answer is wrong.

## How it showed

Found by a tester who attacked [the fix for far members](a-far-member-makes-no-majority.md); it is older than that fix. One of three servers restarted with a round trip of 200 ms. For 25 s some clients' reads ended as overloaded, while `status` said serving.
With a near server dead, writes and scans failed too. Servers that were as far apart from the start refused nothing.

## Cause

This is from reading, and the times fit. `Transport::would_clog` takes a round trip that is well over twice the path's least for a queue. That least value rises by only 2 ms a second, and outlasts the link.

## Fix

One was tried, and dropped. `would_clog` compared with the round trip that was last measured while under 32 KiB were sent in twice that time, if that was above the least. The story still had 121 of 200 reads fail.
So the cause above is not the whole of it. The same least value also decides what the signal calls unexplained delay, which narrows clients' windows; that was not followed up.

The least value could begin again with each link, and the rule could apply only after enough has been sent to make a queue. Both change what protects the links between servers under overload, and need testing there.

## Tests

`FarServers.KnownIssueServeAtOnceWhenTheirRoundTripHasGrown` is expected to fail. It also requires that the refusals have ended two minutes later.

## Known issue

If the round trip between two servers suddenly grows by over 100 ms, calls that pass between them may be refused as overloaded, though `status` says serving. That lasts about 25 s at 200 ms, and longer at more. No answer is wrong. Try again.
