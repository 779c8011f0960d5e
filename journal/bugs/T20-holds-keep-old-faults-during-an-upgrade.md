# T20: holds keep two faults of 0.7.0 during an upgrade

**Status: partly fixed.** New homes keep [T22's invariant](T22-an-atomic-sees-holds-half-ended.md) below level 7 too, and guard the writes that they share with older ones.
What is left is in the code of the older homes, and ends when the last has been upgraded.

## How it showed

A tester of holds saw each in one run of a cluster that was mixed with 0.7.0.

- At level 6, with no fault, atomics saw holds with equal ends half ended, 26 times in 15 s.
- With one or two old servers of three, a group that was 100 s ahead took a loaded hold, and gave it 50 s for 150.

## Cause

A home of 0.7.0 judges its holds by its own present, tells nothing of them, and refuses no such load.

## Fix

| Deciding home | Part's home | |
|---|---|---|
| New | New | The ends are compared. Below level 7 the attempt begins again until they agree |
| New | Older | The standing ends are read from the part's outputs. Any key that it may have found absent counts as having ended just now |
| 0.8.0, at level 7 | New | The part names an end that has just passed, so the steps are run again |
| Older, below level 7 | New | The part has the attempt give way within 250 ms of the end of one of its holds |

## Tests

`HoldsTogetherBesideAnOlderHome.*` takes out of the packets what 0.8.0 would not send. Without the guards, its three stories see 9, 14 and 9 of 20 pairs half ended.
`test_holds_in_an_upgrade.py` runs the real 0.8.0 beside the new program. `HoldsTogetherInAnUpgrade.*` has new servers at level 6.

## What is left

The script in `tests/open_bugs/T20` still shows the fault, in its first two turns. In each of five such runs that listed the leaders, the upgraded server led none of the groups yet.
No new code has a say in such a write: a follower must apply what an old leader logs just as that leader does, or the replicas would differ. The same goes for the load, which only its home can refuse.

A decider of 0.8.0 whose group's time is ahead by a millisecond or two can find its own hold gone, just after a new part has rightly found the other standing. That needs no stall.
An old decider that stalls for over 250 ms can also be wrong. So can an `expect` or a `touch` at an old home, whose answer has no end, and a hold whose end was changed below level 8.

## Why no fix exists below level 8

The level stays below 8 just while some server has an older program, and a released program cannot be changed.

1. **Where all the homes are old.** Upgrade one server of three, and pause it. The other two are a majority of every group, and get just the packets that they would get if it still ran 0.7.0. So they do what 0.7.0 does, which is to see holds half ended and to take the load. Nothing that the new program could do, such as to campaign or to withhold its vote, enters into that run. Only a refusal to run beside 0.7.0 would shorten it, and the old majority would be as wrong meanwhile.
2. **Where an old home decides, and has another old part.** That part may be run at any time after the new one has answered, and the decider checks no end that it is told. So whenever a new part answers that a hold stands, some delay makes the result half ended. Its only safe course is never to answer about holds, which refuses every purchase until the upgrade is finished. The margin of 250 ms is a choice between these two.
3. **Where an old home has a part in an `expect` or a `touch`.** Its answer is the same bytes whatever the hold's end, so a new decider has the same two choices.

The case `old-decider-and-a-later-end` is within 2, but needs no stall. A guard that gave way for the first 1.5 s of each call was written for it, and taken out unrun. It is the attempt that [T26](T26-an-upgrade-starves-an-atomic.md) records: a PREPARE of 0.7.0 does not say how old its call is. Nor can a part keep that time itself, since a repeated attempt and a new call with the same steps look alike.

## Cost

While a home of 0.7.0 has a part in a purchase, that may wait out the last 250 ms of its hold, and fail.
