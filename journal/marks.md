# Marks: one instant of the whole index, with no clock and no pause

A *mark* is a numbered cut through the logs of all groups. Group 0's home *arms* every group, and then *flips*, in memory: that is the instant.
An armed home asks whether the flip has happened before it proposes a write or a decision, and logs the mark at the first *yes*.
The mark counts once group 0 has logged that every group logged it, and that no group was added meanwhile.
A slice carries its source's last mark, which its target passes as it adopts it. A batch carries a label only for the stream of changes.
[A model](../tools/model/marks.cc) checks the cut with elections, a move and a batch, and fails without any one of nine rules. It does not cover the stream.

## The problem

A backup is a scan of the live index. One that was taken during a sale restored 3,333 of 4,668 paid orders without their seats.
A backup must hold:

1. every write that was acknowledged before the command began;
2. no write without those that were acknowledged before it began, whichever clients and groups they were of;
3. no part of an `atomic` without the rest.

Rows have no versions, there are 481 logs at the size that we aim at, and [no clock is trusted](../docs/guarantees.md).

## The options

All but the last were judged by argument.

| Option | Why not |
|---|---|
| A time, by each group's own clock | Two groups' times differ by milliseconds at best, so a payment could be in the cut without the hold that it followed. Waiting out the difference at each commit, as Spanner does, trusts a bound on clocks |
| Hold all writes until every group has logged a barrier | The slowest of 481 groups stalls them all. One election is a second, at the peak |
| Chandy and Lamport's markers, carried on every message | They order only what passes through roamtree. One client tells another by HTTP that a seat is held, the second pays, and the cut has the payment alone |
| A version from one counter for every commit, as in FoundationDB | A round trip to one place for every write, for ever, to serve a backup now and then |
| Ask about the flip beside the commit, and hold back only the answer | It saves the round trip. But a read sees the write as soon as it is applied, so reads would wait too. The mark would have to be logged with an earlier index, and a new home would not know which |
| **Arm, flip and ask** | Chosen. A write costs one more round trip while its group is armed, and nothing otherwise |

## The protocol

1. The coordinator, which is group 0's home, logs `BeginMark n` there. The mark belongs to that term. It asks every group of the directory at that entry to log `Arm n`.
2. When all have said that this is committed, it flips.
3. A home that is armed holds back each proposal that changes rows or owners, until it has an answer to a question that left after that work arrived. One question serves all the work of a server's turn.
   After *no* it proposes. After *yes* it logs `Mark n` first, and is no longer armed. Idle groups are told.
4. A home that hears nothing within a few round trips, or hears from another term, logs `Void n` and carries on. The coordinator gives up a mark that has not flipped within a second, and arms nobody while a group is known to be down.
5. When every group has reported `Mark n`, the coordinator logs `EndMark n` with its wall time, which is only a label. That entry has no effect if a group was added since `BeginMark n`.

**Why it is right.** An entry after a mark was proposed after the flip. An entry before one is of work that arrived before the flip, since it heard *no*, or its group was not yet armed.
So if x ended before y began, and y is in the cut, then x ended before the flip, and is in the cut too.

## What changed when it was built

The sections around this one are the design. [The coordinator's header](../src/home/marks/mark_coordinator.h) tells what was built.

- **The hook could not be `Leadership::propose`.** A proposal does not know when its work arrived. So a write takes a ticket as it enters its home, and a decision once it has its intents.
- **Seals, adoptions and expiries do not ask.** A slice had to carry its source's last mark anyway, or a new group would have labelled its changes 1. Passing that mark at the adoption is then the cut, and saves a move two round trips. The model was changed to match.
- **The coordinator does not ask who is down.** After a failed mark it arms the groups that lagged first, and the others only once those have answered. That also covers a group that is up and cannot be reached.
- **Questions travel as the messages of moves do,** one for each home. They share packets, and go round a cut link through the other members of group 0.
- **A mark that meets a shift of holds is void.** Shifts are rare and short, and noting where one had got to would have been a second format of rows.

## What turned out not to be needed

The first design had three more rules. The model passes without them.

| Rule | Why it can go |
|---|---|
| A slice is never adopted on the earlier side of a mark that its source has passed | The offer arrives after the seal, so the target's question leaves after the flip, and gets *yes* |
| A resolution is never applied on the earlier side of its decision's mark | Likewise. And a decision arrives after all its intents, so a decision in the cut has its intents in the cut |
| A new group begins armed | Step 5 voids the mark instead. Groups are added seldom, and the next mark is seconds away |

That holds only if `Adopt`, `Seal`, intents and resolutions ask like any write. The model finds a torn cut if an adoption, a decision or a resolution does not.

## The cut is not a linearizable read

A write that heard *no* may commit after the flip. Meanwhile another write, x, lands after the mark in another group, and a read that begins after x still misses the first.
The backup then has the first write without x, though that read put them the other way round. It is what a power cut at the flip could have left, and it keeps the three promises above.
So the checker must test those three, and not treat a backup as one read of all keys. Making it one would hold up reads in armed groups, for no gain that a restore can show.

## What the stream needs of batches and moves

Each change gets a *label*: the number of the first mark after the entry that decided it. The index at mark n is the result of all changes with labels up to n. A void mark has a number too, and only cannot be restored.

| | |
|---|---|
| A write in one group | Its label is one more than its group's last mark |
| A batch across groups | The commit record keeps the deciding entry's label, and each `Resolution` repeats it. A range reports mark n only when the intents that it had at `Mark n` have been resolved |
| The order of one key's labels | They never fall across a mark that counts. A key is pinned from its intent to its resolution, and the decision comes between the two |
| A slice | A sealed range reports no mark. Its next owner reports those that it missed, after the pins that came with it are resolved. The stream at the source names that owner |
| An expiry | It is a change like any other, so a hold that has ended but is not yet erased is in the cut. A restore skips it |
| A shift of holds | It changes rows in steps, so a mark may fall in the middle. The mark then notes the shift that is left, and where it had got to. Otherwise a restored hold would end early by the leap |
| A claim or a `delete-range` | Each visit to a home is a write of its own. A claim changes rows in one of them. A `delete-range` is not atomic |
| A rescue | It voids the mark under way. A follower of the stream scans the revived keys again |

Field numbers from 200 to 219 are kept for this, in every message.

## What is left to find out

- What the coordinator's turn costs while 120 servers each ask once a turn. Questions and answers are a few bytes, and last from the first `Arm` to the flip, which should be two commits' time.
- Whether a hot group's extra round trip shows in the p99 when a mark is made every few seconds. The busiest groups can be armed last.
