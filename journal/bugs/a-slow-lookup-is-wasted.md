# With one of two name servers dead, no link was made though every lookup succeeded

**Status: fixed.** An answer that comes too late for its dial serves the next one.

## How it showed

Found by a tester of the connectors. With `options timeout:1`, or 3 with TLS, each lookup took just over that long. New clients were refused for as long as the name server was dead, and a rolling restart stopped all groups. No answer was wrong.

## Cause

A dial's time, 1 s or 3 s, included its lookup. The answer came just after the link had been given up and before the next dial, and was dropped. The next dial began a lookup that was just as late.

## Fix

An answer that no link is waiting for is kept for 10 s, and used once. A link whose answer comes in time gets its whole time to connect from then on, since one that came just in time would have failed in the same way.

## Cost

One dial may go to an address that is 10 s old. A dial by name can take twice as long to fail.

## Tests

`test_a_lookup_that_takes_as_long_as_a_dial_may_is_not_wasted` fails without the fix.

## Attempt to break it

A tester tried it on real processes. Both reproductions (plain with timeout 1, TLS with 3) pass, with their rolling restarts.
