# H16: a scan never got past a leaf in which holds kept ending

**Status: fixed.** A retried or resumed call tells the home how old it is, and a scan waits only for the holds that were overdue when it began.

## How it showed

With a round trip of 80 ms and 200 holds ending each second in key order, a scan for one row was refused at every deadline, while lookups and writes were served.

## Cause

A scan waits while its leaf has a row that is 100 ms overdue, and that was judged afresh at each try. An erasure takes the rows that had ended when it was logged. If it took over 100 ms, the next rows were overdue by then.

## Fix

[The promise](../../docs/guarantees.md#7-a-hold-ends-once-and-not-early) already judges a call by when it began. An attempt waits for only 100 ms, so the age must come from the caller: every attempt after the first carries it, and so does a fetch made for one.
The caller states seven eighths of the age, so a monotonic clock that runs fast cannot show it a hold that had ended before it began. A lookup waits for its own row only, and is unchanged.

## Cost

A new field in continuations, sent from feature level 3, so an older client can still starve. A long scan may now show a hold that ended after the scan began, if its erasure is late.

## Tests

In `EndingHolds.DoNotStarveAScanOnASlowNetwork` the scan was refused without the fix. The original script is now answered.

Before reads were confirmed by a majority, that story failed under all six policies without this fix, and passed under all six with it. Confirming reads then had the policy `fetch` refused in it, for [another cause](L6-paused-home-reads-stale.md), which is fixed too.

## Attempt to break it

By reading only, and nothing was found. A forwarded or delayed attempt understates its age, which only makes it wait longer. A leaf that an old call fetched cannot answer a newer one unchecked. The field is not sent below level 3.
