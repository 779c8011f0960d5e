# With a member down, a hold was read after its end once another had been paused with its clocks

**Status: fixed.** While only two clocks are heard, a read goes by the later one, if they are within a second.

## How it showed

A tester of [L6](L6-paused-home-reads-stale.md) paused a home with its clocks while another member was down. Ended holds were then read for up to 288 ms, where 100 ms are promised.

## Cause

The clocks were not right: such a pause leaves one behind by its length. With right clocks, one member dead or stopped, and the other two paused in turn, none of 983 holds was read over 80 ms late on real processes.

A hold is erased once both clocks have reached its end. Until then, a read should wait if the hold may have ended. But the home took the earlier of the two clocks for that too, whichever it was. With three clocks the third settles it.

## Fix

If no third clock is heard, an operation on a hold that has ended by the later clock waits for the earlier one. Its answer is then right whichever clock is wrong.
The later clock counts if it is ahead by up to a second for reads, and by up to 250 ms for writes, since a wait can make an extension miss the hold's end.

## Cost

While a member is down and the other two clocks differ, a read of a hold that is about to end waits for up to a second, and a write for up to 250 ms.
A greater difference is a wrong clock, as before: with a member down, [nothing ends until it is mended](../../docs/guarantees.md#7-a-hold-ends-once-and-not-early), so the hold really stands, and reads say so.

## Tests

`FrozenBesideADeadMember.*` fails without the fix, in three of its four cases. On real processes, with either of the two paused with its clocks for 250 ms, holds were read up to 260 ms late before the fix, and 100 ms after it.

## Attempt to break it

A tester tried it on real processes. With a member dead and the home's or the peer's clock off by 200 or 800 ms (five runs), none of 335 reads near a hold's end was late or early. All 200 extensions and 560 scans succeeded; the longest took 0.93 s.
