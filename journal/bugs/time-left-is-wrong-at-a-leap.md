# For a moment after a leap, a client misstated the time that a hold had left

**Status: fixed.** Each answer that shows a hold carries the time that its end counts from.

## How it showed

Found by a tester of the clocks, in the fix of [wrong-clocks](wrong-clocks-end-holds.md). Over six leaps, 320 of 5,809 reads gave a `ttl` that was wrong by the whole jump, either way, for some tenths of a second each time.
A review then found two more ways. A retry's `ttl` stayed wrong by the jump for as long as its record was kept. And while a group was shifting its holds, a read or a scan could show one that it had yet to shift. A backup stored that time, so its restore would end the hold early.

## Cause

A reply held the time at which the row ends, and the client subtracted its own estimate of the cluster's time. The servers' clocks, each group's time, each row and that estimate all leap at different moments.

## Fix

- A home sends its members' time with each hold that it shows, and with each check of a mirror. A leap that it has yet to log is left out. A mirror, in a client or a relay, passes on the time that came with its rows.
- That time was read during the attempt. The client keeps its own estimate if that fits, and otherwise takes the latest time that does. The error is then at most the attempt's length, and makes the `ttl` too short.
- If the home hears only two clocks and they differ, it sends both. The client takes the earlier only if its own clock sides with that, so with a wrong clock of its own it errs towards too short.
- While a group shifts its holds, reads that meet one wait, as writes already did. Mirrors send such reads to the home.
- A retry record notes the sum of its group's shifts, so the home can say how far holds have moved since. A move to another group converts that sum. The retry still gets the first attempt's `expires_at`, and a `ttl` that is right.

`ttl` of the command, `TTL` and `PTTL` of the gateway, and the C and Python interfaces all take this one figure. `dump` and `backup` are scans.

## Cost

About 9 bytes in a reply that shows a hold, and in each range of a check where the group has holds. The home reads its members' clocks for each. Reads of holds wait for a shift, also scans of leaves that have one.
A group that has shifted its holds stores a few more bytes in its state, its slices and the retry records that show a hold, from feature level 3.

An `expires_at` that was read before a leap, as in a backup, still names the old time. A client goes by its own estimate if the home is an older program, or has no other member's clock, as in the 2 s after its only peer has started.

## Tests

`DoubtfulTime.TheTimeLeftIsRightJustAfterALeap` was the expected failure. `TimeLeft.*` and `TimeLeftAtARelay.*` cover each policy, mirrors, relays, writes that lose, scans, and a retry after leaps, a move and a restart.
`test_a_gateway_tells_the_time_left_while_jumps_are_followed` follows three jumps on real processes. All fail without the fix.

## Attempt to break it

A tester ran real processes. Over 21 followed jumps, 14 with a kill, pause or cut, none of about 116,000 ttls (four policies, losing inserts, PTTL) was off by more than a few seconds, and a retry's ttl matched. None of 13,164 scans over six more jumps showed an unshifted hold after a shifted one.

That tester found a fault in the first version of the fix. With one member down, it sent the earlier of the two clocks that were left, so one that was an hour slow made each `ttl` an hour too long. That is mended as told above, and `TimeLeftBesideADeadMember.*` shows it.
The same tester saw a `ttl` an hour too long while all clocks were an hour behind their group's time. It now counts from the group's time there, which is the least that the hold can have left (`TimeLeft.IsNotOverstatedByClocksThatHaveGoneBack`).
