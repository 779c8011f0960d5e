# Holds that expire

*The fixed pace of erasing has since been [replaced](sweeping.md).*

A seat that is seen free must not turn out to be held after all, a hold must not end early, and a million of
them may end together. The index had no expiry, though rows had room for a time and inner nodes kept the earliest.

## Who says that a row is gone

| Option | Trouble |
|---|---|
| Each reader compares the row's time with a clock | Clocks differ and step back, so a key returns. Planted as `expire-by-own-clock` |
| Readers compare it with the group's logged time | Sound at the home. But any entry advances that time, so every entry would be a write to every leased leaf, and "unchanged" would not mean unchanged |
| **A logged entry erases it** | Rows linger until then |

With the last, an expiry is a delete: it gives the leaf a new version, so checks, patches and versioned writes
needed no change. The entry names leaves by their fences, which is all that the home recalls leases on. A sealed
branch is skipped, and its rows expire where they arrive. Three things take away most of the lingering:

- A write treats an overdue row as absent, and erases it even if it loses. So a late payment fails, however long
  the backlog. A load does the same with its own rows, so a restore revives nothing.
- A read that meets a row 100 ms overdue waits, and that leaf goes first. Otherwise the first reads after an
  outage would see holds that ended an hour ago.
- A write to a row that has ended by the home's own clock [waits for the group's time](bugs/bugs-found.md#starved-servers-showed-holds-too-long).
- A lease ends just before its leaf's next expiry, so a dead holder delays none. The recall remains, for clocks
  that jump.

## What the time to live counts from

The group's time is built to lag: it is what a majority's clocks have reached, by old readings. That is the safe
side for ending a hold and the wrong one for starting it. With a member down and a clock slow it stands still, and
a hold counted from it would end the moment that the clock was mended. So the home logs a start of its own: the upper
median of the clocks that it hears, or its own if that is up to 5 s later. The first idea is planted as
`count-ttl-from-group-time`. The price is that with a member down, a fast clock makes long holds.

A retry meets its record before any of this. The record of a write that returns the previous value holds that value,
as a losing write's always did, so the largest record grew only by an expiry time.

## What it costs without holds

No packet, byte or wake-up. Eight simulated clusters gave the same hash of every event's time and every packet's
bytes before and after d21f887. There remain a comparison for each operation and each turn, and 16 bytes in a scanned `Row`.

## A million in one second

`scripts/measure-expiry`: six servers, 20 million keys, `onsale` at 50,000 a second. The 32-core machine was
**badly overloaded by other work** (load average 68 to 101), and no round met the 10 ms limit even without holds. p99 is
for lookups and writes, over the five seconds from the start of that second; "gone" counts from the same start.

| Version | Holds | Gone after, s | p99 without, ms | p99 with, ms |
|---|---|---|---|---|
| 6b20dfe: 32 leaves every 2 ms in each group, lowest keys first | Side by side | 1.6, 1.5 | 11/22, 7/13 | 49/77, 42/70 |
| | In every leaf | 4.3, 6.3 | 5/10, 11/17 | 115/119, 215/248 |
| a1220a6: in passes, 10,000 leaves a second in each server | Side by side | 1.6, 1.4, 1.3 | 7/12, 7/18, 7/14 | 205/234, 24/40, 10/19 |
| | In every leaf | 7.6, 11.8 | 5/9, 11/23 | 61/84, 369/393 |
| 9b3dabb: 4,000 leaves a second, 16 to an entry | Side by side | 2.0, 1.9, 1.8 | 9/16, 14/24, 15/25 | 12/21, 94/111, 115/160 |
| | In every leaf | 10.3 | 19/34 | 24/36 |

So holds that lie together go well within 5 s, and these runs say nothing of p99: the noise is as large as the
differences between versions. No round had an error or a wrong answer. [On a quiet machine](measurements/figures-of-0.2.0-on-one-machine.md#a-million-holds)
p99 was 8.4 ms at most, and scattered holds took 8.5 s.

A profile of the second version, on 6 million keys, had 47% of the loops' time in erasing, and servers busy enough to lend slices. The
times are spread over the second, so each pass takes a few rows from every leaf, and the passes use whatever pace
they are given. Hence the slower one, which has a price for scattered holds. The work is by the leaf, not the row: a million holds scattered over the whole
index rewrite all of it, three times over, and that needs more servers than six.

## Wrong guesses, and what tests found

- **A lookup waited for its leaf to be clear.** An emptied leaf is merged with its neighbour, which is overdue too, so
  one lookup waited for the whole backlog (`ExpiryStory.AfterAnOutage...`). It now waits for its own row. A scan
  or a check still waits for the leaf.
- **A lease that ended exactly at the expiry was recalled anyway,** since the home's reading of the time may be 5 ms
  old (`ExpiryStory.ALeaseEndsWithTheHold...`).
- **Seed 2164** failed the simulator's last check, which was at fault. It asked only leaders about their unsealed branches, and then
  scanned within the time that an overdue row may be seen. It now waits for every branch of every replica. Seeds 7101 and
  7104 were the same. Seed 7155 found it wrong in another way: it allowed for no unknown write landing after the final reads.
  The checker now judges that scan. The other 9,996 of 10,000 seeds passed, at a1220a6.

The two planted bugs were caught by 18 and by 3 of the first 256 seeds.

## The checker

A hold brings a conditional delete that may happen at any time after its time to live, or never. The search already
knew such accesses, as unknown writes. It cannot tell two writes of one value apart, so it would miss a hold that was
extended with the same value and ended at its first time; `ExpiryTest` covers that. It lets holds last for ever, so
the simulator ends by skipping past the last one, and requires that they are gone.

## Backups

A scan into [a file](../docs/formats/backup.md) of chained checksums. One checksum at the end would do for a
restore, which reads everything first; blocks let the reader refuse a damaged length in bounded memory, and say where
the damage is. A point in time would need a snapshot across groups, which nothing else here needs.

## Commits

d21f887 built it, f678405 taught the simulator and the checker, and 288575e added backups. Of the other two ways to say
that a row is gone, the first exists only as a planted bug, and the second was not built.
