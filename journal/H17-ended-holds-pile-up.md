# H17: ended holds piled up until the disk was full

**Status: fixed.** The sweep gets more time as its backlog ages, and if that is not enough, new holds are slowed to half of its pace.

## How it showed

With holds of over 2 KB, which have a leaf each, and a member that was short of time, the index grew without bound though the live rows stayed few.

## Cause

The sweep paused for its cost times a member's price, up to 40, whatever the backlog. Nothing slowed the writes.

## Fix

Once a row is a second overdue, the highest price halves every second, down to one. A server's homes share one budget, and the one that is furthest behind is now the first to be due.

If the oldest row is 10 s overdue and the last sweep left work undone, each leaf that is swept lets in half a leaf's bytes of new holds and loads. The count is in bytes, so small holds, of which one
erasure takes many, are hardly slowed. A sweep that is cut short because its nodes are not in memory slows nothing, and that case was not tested.

## Cost

A backlog that is over six seconds old takes up to half of a busy server's time, where it took a fortieth. In one of over 10 s, as after an outage, holds and loads may wait or be refused.

## Tests

Without the fix, `Backlog.IsSweptFasterAsItAges` had 2,270 rows after 20 s, of which 200 were live, and in `Backlog.SlowsNewHoldsIfTheSweepCannotKeepUp` the index grew by 1,090 rows in its last 10 s. The original story now passes.
