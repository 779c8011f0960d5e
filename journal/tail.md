# The tail of an appended range

**Overturned by [one-plan](one-plan.md).** The follower of tails is gone: a plan is now judged by traffic that it did not see.

Keys that are being appended cannot be spread. Their home follows them, leaves them where they are, and gives away the rest.

The runs are single ones, on 20 cores of a Xeon whose other 12 ran builds and tests: 12 servers, 100 clients unless stated, and a round trip of 2 ms.
A p99 is in ms, for reads / writes.

## The problem

`append` at 150,000 a second failed with 401,000 errors after a minute and a half, and on the fleet its p99 was 182 ms at only 100,000. Run again at b14eca1,
with 12 servers on 9 cores, it failed again from the 95th second, with 70,000. The servers' counters and a log of their moves showed three causes.

- **The balancer caught up with the tail.** An order is carried out slice by slice from the low end of the largest branch, which is faster than rows arrive.
  So it took the rows that were still being read and inserted among, and now and then the edge itself. The later that appends were, the more of them met a seal or a
  stale route, which made them later still: 15,000 stale routes a second at the end.
- **In a crowd, the tail's home handed its last 50 ms of rows to a carrier, twenty times a second.** We had [thought](replaced/hot-ranges.md) that no appended key
  is hot in two rounds running. But appends are a round trip or two late, and readers follow them. A saturated home holds a slice's operations during such a move.
- **150,000 was too much for that rig.** The capacity is 152,000 with a core for each server. As the tail wandered it came to a server that shared its core with one
  of its own followers, and had three quarters of it.

## What was built

A home already sorts a sample of its keys every 50 ms. Steady traffic interleaves one round's with the next's. A tail instead fills a gap between two of them, and the next round
fills the gap after that. Once that has happened three times running, no move touches the keys that it has passed over in the last second (1a8bc06).
This needs no hint, and works in the middle of a branch too. An event that opens fills a gap only once or twice, and is spread as before.

| | Before | After |
|---|---|---|
| 400 clients, 100,000 a second: moves in 10 s | 535 | 4 |
| The same: servers' µs an operation, and p99 | 30.7, 19 / 27; and 25.6, 15 / 22 | 25.1, 16 / 23 |
| 400 clients, 200,000 a second | 288,000 errors | 293,000 errors |
| Moves a second in a long run | 54 at 150,000 | 7 at 106,000 |
| Capacity, confirmed for 65 s | not measured | 152,000, at 18 / 31. It failed 160,000 |
| Five minutes at 70% of that | | 14 / 23, and nothing slower than 67 |

So on one machine the futile moves cost little until the home is nearly full. [On the fleet](measurements/figures-of-0.2.0-on-a-fleet.md), the p99 at 100,000 fell from 182 / 221 to 28 / 46 (692de39), but that was another fleet, and its relays had changed too.

The home's profile at its limit is flat: applying entries 25%, sending 19%, taking operations 17%. Looking for a slice to lend was 5%, and now skips the tail.

## Not built

- **Handing the tail on, as [a load is](../src/home/move/load_spreader.h),** so that its rows are written once. Each time, every caller would wait out a move and then find its route stale.
  Giving away settled rows delays nobody.
- **Moving the tail off a slow server.** Its home lends whatever else is hot, and callers leave a relay that lags, so the tail gets a server to itself. But if that machine is a slow one, it stays there.
- **More than one tail for each home.** Only the busiest is followed, and only upwards.

## What went wrong

- **The first form took its edge from the last sample in the gap,** which is often a neighbouring hot range's first. It then lost the tail every other round. The unit test found that.
  The runs with 400 clients above are of that form. So is one of 130,000 a second with three late seconds in 30 and a p99 of 44 / 69; the final form had none, and 19 / 31.
- **Several stories passed without the fix.** The balancer reaches the edge only when one order is for more than the tail's branch holds, so
  [the story](../tools/sim/tail_test.cc) has to arrange that. The hand-over to carriers is covered only by the unit test of hot spots.
