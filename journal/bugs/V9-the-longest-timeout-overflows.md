# V9: the longest timeout overflowed

**Decided.** An engine cuts its client's timeout to a year as it is made, so nothing that adds to it can overflow.

## How it showed

A tester of the client libraries set `nanoseconds::max()`, and a healthy cluster refused every watch of whole instants at once.

## The cause

Only ordinary calls and pings cut their timeouts. A mark added 3 s and the present time.

## The fix

See above.

## Tests

`WatchClaims.TheLongestTimeoutWaitsForAMark`.
