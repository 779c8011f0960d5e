# When most of a group's clocks are wrong

**Decision.** Each server ignores a jump of its wall clock until the jump has lasted ten minutes, so a brief one does nothing.
A group notes the dates of the request IDs that it has run. Those dates travel with a slice, and its time no longer does.
For the same reason `roamtree reset-time` can set a group's time back, and no write runs twice.
A group that is ahead takes no slices, and serves writes other than holds meanwhile.
The story and its invariants are in [`group/group_time.h`](../../src/group/group_time.h).

Later changes: [a hold that is taken during a jump](../bugs/L9-hold-after-a-correction.md), and [a restart during one](../bugs/L10-restart-during-a-jump.md).

## The problem

Two of six servers' clocks were a day ahead for three seconds. The groups that had both logged that time, which could never go back. A group that adopted a slice
advanced to its source's time, so ordinary balancing carried it to groups whose clocks had always been right.

| The same script, on real processes | Before | Now | Now, following jumps at once |
|---|---|---|---|
| One-hour holds that vanished, in groups without those two servers | 3 of 12 | 0 | 0 |
| Keys that refused a write | 123 of 200 | 0 | 0 |
| `status` | healthy | healthy | names 12 groups, and the remedy |

The time travelled for a reason. A source has purged the records of IDs older than its horizon, so a target with an earlier horizon would run their retries again. The same reason kept time from going back.

## Making a brief jump harmless

| Option | Trouble |
|---|---|
| The home lets the group's time advance only as fast as its monotonic clock | A new home, or an idle group, has nothing to measure from, and the jump may well outlast a home. Holds' starts and the time told to clients would each need the same treatment |
| Log a jump as pending, and confirm it by a later entry | New replicated state, and after an outage every group would wait to learn the time |
| **Each server guards its own wall clock** | A server that starts with a wrong clock believes it |

The last is a `Clock` around the system's, so everything else is unchanged: stamps, holds, and the time that clients are told. It survives elections, needs no feature level, and costs an outage nothing, since the
monotonic clock runs on and a restart believes what it finds.

It ignores jumps backwards too. Otherwise the return from a brief jump back would look like a jump ahead, and the clock would be slow for ten minutes. But that alone would prolong a wrong time that
a server started with, and a rolling restart could then make two such servers a majority. So a jump *to the time that most other servers tell* is followed at once.

That was not enough for machines that start a day behind and are corrected by their time daemon, as a review showed with two stories (`WrongAtBoot.*`). The median included the server's own former time, so with one of
three servers dead it outvoted the only witness, and holds outlived their end; now it only breaks a tie. And after a power cut to all there is no witness, so holds were refused while every system clock was
right, a state that lasts the whole ten minutes. But the groups' logged times survive a power cut, so a jump from behind all of them is followed too. Behind *any* of them would let one group's wrong time excuse a wrong jump.
Asking the kernel whether its clock is synchronised would also cover servers that start ahead, but our systemd unit forbids that call (`ProtectClock`). Waiting no longer than the server has been up would leave a new server unguarded.

## What must be remembered

The horizon says "anything older may have been purged". After a jump of a day that claims a day of dates which nobody has used yet. What was really purged is far less.

| Option | Trouble |
|---|---|
| Keep the horizon apart from the time, and let only it travel | The horizon is what refuses the writes |
| Keep the newest date that was really purged | Right for a short jump. But clients date their IDs by the cluster's time, so after ten minutes of a wrong year, that date is a year ahead |
| Forget the wrong dates at a reset | When they really come, an old retry would run again. Unlikely, but the promise says never |
| **Keep the used dates as a few intervals** | Wrong dates that were purged stay barred when they really come |

A set has at most 32 intervals, and fills the gap that is narrowest for its age. The narrowest outright would not do, since an idle group's old gaps would crowd out the jump's. Bars are kept by range
of keys: with clocks an hour ahead for two hours, the barred dates include the present, and one slice would otherwise stop a whole innocent group.

A barred present would be an outage. So a refusal tells the date that the group would take, and the library uses it. That also keeps ordinary writes going in a group that is ahead, before any reset.
Holds are refused there, since each would last a day too long.

## Why the operator

A reset is always safe, so a home could log one by itself. But it cannot tell two clocks that were ahead from two that are now behind, and following the second would date holds in the past. The command
compares every server's clock with its own machine's first.

## Evidence

The simulator resets times at random moments with none of the command's checks, with sets as small as one interval. With no dates barred (`--plant bar-no-dates`), 4 of 256 seeds ran a write twice, and six of the seven
`GroupTimeTest`s failed.

## Wrong guesses, and what is left

- **That a wrong time does harm only by travelling.** The first story of a spread still lost its hold: its branch was a sliver, and was given back *to* the group that was ahead. So such a group now declines slices.
- **That the servers can tell.** With two of three clocks a day ahead, the group and its servers agree, so `status` said healthy while every rightly dated ID was too old. The command now compares
  each group's time with its own clock. That is a note and no outage, since the operator's clock may be the wrong one. The status page runs on a server, whose one wrong clock is harmless, so it does not compare.
- **That barring too much is cheap.** An upgrade counted every date up to ten minutes ahead as used, since an ID may be dated so. A wrong time and a reset within those minutes then barred the present, and
  old clients, which cannot take another date, could not write. The records that the group still holds show which dates were used, so it now reads them, as it does those in an old group's slice. One entry must not read gigabytes, so
  a table of over 2,000 pages keeps the old guess; noting dates as their rows are purged would be exact at any size, but needs more replicated state. A barred present, whatever its cause, is now an outage that says when it ends.
- Records that were dated by a wrong time stay until it really comes. Dropping them at a reset would bar every date of the episode, however short it was. But they count towards [the group's bounds](../retry-bounds.md), and a group that
  is ahead purges nothing, so a review filled one and found that it still refused every write after the reset. A reset now drops all records if they take over a quarter of a bound, and otherwise none. Dropping only the
  future ones would need a scan of the ledger, and after a reset by more than the retention time there are no others worth keeping. Records that have moved to a right group still stay.
- A hold that was taken under a wrong time keeps its expiry time. Nothing tells it from a hold that was meant to be long.
