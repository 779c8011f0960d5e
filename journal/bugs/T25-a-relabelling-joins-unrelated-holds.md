# T25: after a relabelling, unrelated holds were taken to have been made together

**Status: partly fixed,** by a second design. A row says whether its end has moved, and two holds are joined if their given ends can be *equal*. That is exact only while a group knows on which keys holds have ended.
Where it does not, as after a move, one correction of up to three seconds can still make [a purchase wait its own hold out](#what-is-still-open). Nothing is lost or sold twice.

## How it showed

A tester of holds corrected the clocks by 5 s. An `atomic` that read holds which ended 2 s apart was then refused, and a purchase waited its own hold out. This came with [T19's fix](T19-holds-made-together-end-apart-after-a-move.md).

## Cause

A note of moved ends may also cover holds that never moved, so it was widened to include zero. After a shift of 5 s, each hold could have moved by anything up to that.

## The first fix

A hold has two readings, and none in between: it moved as noted, or not at all. Two holds are joined only if some pair of readings lets holds with one given end really end within three seconds of each other.
So a part now also bounds from below the given ends of its ended holds, and a slice carries that bound.

## Tests

Two of `RelabelledHolds.*` failed before the fix for -5 s, 5 s and a minute. `.StillEndTogether` guards against joining too few. The tester's script passed once each for 5 s, -5 s, and groups that follow by themselves.

## What that left

For a shift of up to three seconds, the reading that only one of two holds has moved is possible. Those tests failed for 2.5 s.
By the code, the doubt also returns where notes of different shifts are joined: after a second relabelling, or a move that shifts relabelled holds. That has no test. All of it ends with the holds from before the relabelling.

These failed on paper:

| Idea | Why not |
|---|---|
| Drop the unmoved reading | A later hold may fall within a note in one group and not in another, and would be seen half ended |
| Note later holds too | The 256 notes of a busy group are soon joined, and the doubt is back |
| Relabel the given ends too | Groups shift at different times, and by different amounts |

## The second fix

The doubt had three sources, and each is gone.

| Source | Now |
|---|---|
| A hold may or may not have moved | Its row says which, by [T7's mark](T7-holds-in-an-upgrade-and-after-a-load.md#a-mark-in-each-row) |
| Notes of two shifts were joined into all the shifts between | They are kept apart (`EndShifts`), and each is one reading of the end |
| A part told only of its latest ended hold, so any *earlier* given end had to count. After a relabelling, old holds have earlier given ends than new ones that end before them | It tells of each ended hold, and only equal given ends count |

A standing hold whose expiry time is no later than a gone one's still counts too. That needs no notes, and so serves below level 8. It joins nothing while the groups' times agree.

`RelabelledHolds.*` passes, and also runs for -2.5 s and 1.5 s. `.NorIfOneEndsEveryMillisecond` and `.CanBeBoughtAfterTwoCorrections` are new, and failed before.

**The doubt that remains** makes a write wait until a hold that it reads has ended, so a purchase of that hold fails. A hold that has moved has a reading for each shift that is noted at its end. So after two relabellings, with holds made between them, two whose ends are just one of those shifts apart, to the millisecond, are joined. For three seconds after a start or a move, or beyond 7,000 keys, ended holds are known as spans and not one by one. A hold from before level 8 has no mark, and keeps both readings. Only the move has a test.

## What is still open

A second tester of holds corrected the clocks once, by 2 s, and bought 30 seats with 1 s left of each hold. A purchase was an `expect` and a `put` of one key. Unrelated holds of 1 s kept ending in the same group. Those that failed took 1 s, and were told that the hold was gone.

| Purchases that failed, of 30 | Second fix | Before it | 0.8.0 | Second fix, no correction |
|---|---|---|---|---|
| 200 other holds a second, and moves | 9 | 13 | 0 | 0 |
| 12,000 a second, and no move | 7 in one run, 0 in another | Not run | 0 | 0 |

With moves, a correction of 1.3 s failed 5, and one of 5 s none. With a single move, 3 failed twice at 200 holds a second. None failed at 1,000, at 8,000 without a move, or after a restart of all servers, so a start is a trigger only by the code.

Under a mixed load with moves and a correction of 1.3 to 4 s every 2 s, purchases began with 0.3 to 0.5 s left. In one run each, 78 failed and 506 succeeded, against 255 and 239 before the second fix. Release 0.8.0 failed 1, but showed 187 sets half ended. Without moves 3 failed, and without corrections none. So the second fix stays.

**Cause,** by the code. After a move or a start, or beyond 7,000 keys, `GivenEnds::met_by` counts the spans of ended holds for *every* key. A hold that was moved by up to three seconds has its given end in the past for that long before it ends. If a span covers that given end, `must_end_with` joins the two.

**Test.** `RelabelledHoldsInABusyGroup.KnownIssueCanBeBoughtAfterAMove` is expected to fail. The two stories beside it pass: one leaves out the move, and the other the correction.

No fix has been tried, for lack of time. A slice could carry the keys of its ended holds, which would leave the start and the limit of 7,000 keys.

## What else that tester tried

None of these lost a row, ended a hold early, or showed a set half ended at feature level 8.

| Part | Runs |
|---|---|
| Holds made together | Nine runs with over 15,000 sets, under moves, rivals, pauses, kills, restarts of all servers, and corrections either way. Every purchase was whole |
| The marks in rows | 2,520 holds with both marks, long keys and long values, read, verified and backed up by 0.4.0, 0.7.0, 0.8.0 and this release. Seven restores across releases. Watches kept running, but their contents were not compared |
| Upgrades and `reset-time` | From 0.7.0 and 0.8.0, with the way back, kills and an emptied disk. 60,000 marked holds and 1,000 loaded ones were right to 0.25 s |
| Rescues | Two lost disks, and four cases of damage on all three copies, with a reset in the log. No row was wrong outside the ranges that `rescue` named |

The open cases of T7 and T20 showed again. Five replicas, claims and takes beside half-ended holds, and `backup-orphans` were not tried.

**A lead that nobody has tried.** `GivenEnds::import_from` keeps a slice's ended holds only in memory. A checkpoint and then a restart or a snapshot, within three seconds of a move, forgets them. Steps might then find one hold gone and its lengthened partner standing, which would be a wrong answer. This is from reading alone.

## Cost

An answer to a PREPARE lists its ended holds, up to 64 spans for each of 16 shifts, and a slice does too. A group keeps up to 128 notes for each shift, where it kept 256 in all. The fields that changed had not been released.
