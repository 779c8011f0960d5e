# H17: ended holds piled up until the disk was full

**Status: fixed.** The sweep gets more time as its backlog ages, and if that is not enough, new holds are slowed to half of its pace.

## How it showed

With holds of over 2 KB, which have a leaf each, and a member that was short of time, the index grew without bound though the live rows stayed few.

## Cause

The sweep paused for its cost times a member's price, up to 40, whatever the backlog. Nothing slowed the writes.

## Fix

Once a row is a second overdue, the highest price halves every second, down to one. A server's homes share one budget, and the one that is furthest behind is now the first to be due.

If the oldest row is 10 s overdue, a home sweeps at least once a second, and each leaf that is swept lets in half a leaf's bytes of new holds and loads. The count is in bytes, so small holds, of which one
erasure takes many, are hardly slowed. A hold's key counts four times, for its fences and its parent, and so do all of a load's packed rows.

## Cost

A backlog that is over six seconds old takes up to half of a busy server's time, where it took a fortieth. In one of over 10 s, as after an outage, holds and loads may wait or be refused.

## Tests

Without the fix, `Backlog.IsSweptFasterAsItAges` had 2,270 rows after 20 s, of which 200 were live, and in `Backlog.SlowsNewHoldsIfTheSweepCannotKeepUp` the index grew by 1,090 rows in its last 10 s. The original story now passes.

## Attempt to break it

Four ways were found in which a backlog still grew or stayed. Each is fixed, with a story that failed first. The first and the last show only while the rows stay in few groups.

- A hold with a key of 1,024 bytes has a leaf to itself, but was charged a quarter of one, so more were let in than were swept (`UnmovedBacklog.SlowsThoseWithLongKeysToo`).
- A sweep that stopped at a node which was not in memory switched the limit off (`ColdBacklog.SlowsNewHoldsToo`).
- All of a server's homes with long backlogs were due together, and the first took every sweep (`UnmovedBacklog.OfOneGroupDoesNotKeepAnothersFromBeingSwept`).
- A load was charged only its packed bytes, so loads of holds with long keys added 424 rows to the index in their last 10 s (`UnmovedBacklog.SlowsLoadsOfLongKeysToo`).

The first three changes were reviewed by reading only, for a way to refuse holds for good, and none was found. Sealed branches do not count towards a backlog's age, each sweep that finds a leaf adds to the allowance, and the limit ends with the backlog.
A home that takes over rows which are over 10 s overdue, as after an outage, now takes no hold until its first sweep.
