# One stream of changes, and watch

**Decided.** Every replica derives a stream of changes from the entries that it applies, in memory, and only for ranges that somebody has subscribed to.
A reader polls each group from a cursor, and follows keys from one group's stream to another's. Servers keep nothing about a reader, so nothing is lost with a home.
Whatever cannot be continued is a gap, and the reader is told. `watch` is one call that takes a token and gives the next, so it has no handle.
Watchers are not shared at relays, since 400 of them met the goal without that.
[`client/change_reader.h`](../src/client/change_reader.h) and [`group/change_stream.h`](../src/group/change_stream.h) tell the protocol.

## The problem

A seat map could only poll. A feed that was built from scans missed 336 of 12,405 rows, and nothing told a seller that a hold had ended. Backups of one instant need the same changes, [with labels](marks.md).
The mirrors' feed would not do. It is a cache at one leader, has no previous values, and shows a shift of holds as puts.

## The options

Those without a figure were judged by argument.

| Question | Not chosen | Chosen |
|---|---|---|
| How changes reach a reader | Pushing them, or holding a poll until there is one. Both keep state for each reader at a home, and a held call takes a place in the client's window, and looks like a late answer. A busy range must be paced anyway | A plain poll: every 50 ms for a watch, and less often for a backup. It costs half of that in delay, and an idle watcher costs as much as a busy one |
| What a cursor is | A log index. One entry can make megabytes of changes, and an index comes again after a restore from old disks | The bytes before it, and a running hash of them. A new subscription begins with a record that holds the time, so that two histories differ even there |
| Whether a majority confirms a poll | Always. That is four more packets for each poll of an idle group | Only for a beginning, and before a cursor is called lost. All that a deposed home has is committed |
| Order across a move | One cursor for each group, which stops at an adoption until the source's stream has told of it. A dead source then stops all of the target's keys, and two moves that cross can wait for each other | A *leg* for the moved keys, which joins the target's other leg when it has caught up |
| How long a subscription lasts | An end in the group's time. That time leaps, and goes back | A review every 75 s by the home's monotonic clock. It ends what was not read since the last |
| The first rows | A scan, and the stream from before it. A key would show its new value, and then an older one | Each chunk of rows comes with the cursor at which it was read |
| The library's form | An object to open, read and close. It needs rules for fork, threads and cancellation in three languages | One call. The reader is cached for 5 s under the token that it gave |
| Previous values | A second descent for each change. A write that had a hint to its leaf may lack the inner nodes | The edit shows its observer the leaf |

## What went wrong

- **A group that a rescue founded, and that moves then emptied, was believed by nobody.** It knows its era only from its keys. No other request is ever answered by a group without keys, so this had never mattered. A watcher that had not yet read its last move stood still for ever.
- **One restart ended a token.** A restarted server has no changes from before its checkpoint, and the planner gives it its groups back within seconds. The other members still had them. A reader now asks each before it gives up. In the simulator, readers fell behind 2.6 times a run before that, and 1.4 times after, on other seeds; many runs shrink the bounds.
- **A watcher of whole instants never got one** if its timeout was shorter than the rest between two marks. It now waits for that rest too.
- **A watch whose beginning outlasted a subscription fell behind at once,** since it read nothing until all its keys had begun. It now polls meanwhile, for no changes.
- **Behind relays, watchers that kept up sometimes fell behind.** A relay that knew a newer route for a poll's key sent the poll to that group, which had no such cursor. A poll now states an epoch that no route can pass. The simulator had missed this, since its watchers may fall behind.
- A wrong guess: that a beginning stalled because it wanted 64 leaves in a tiny cache at once. That was not the cause, which was the era, but a beginning now takes whatever leaves are there.
- A test wrote twelve keys without a rest, and waited two minutes for them to move. Warm slices are not moved to even out data.

## Whether the tests can fail

Three bugs were planted, and the simulator caught each within 20 seeds: a resolution's changes are dropped, a slice leaves its subscriptions behind, and a lost cursor skips to the end. After later changes the second escaped 134 seeds, so a story must now catch it.
A fourth, `complete-marks-past-pins`, calls a mark complete while an earlier intent is unresolved. It escaped 370 seeds, since a resolution must be delayed for as long as a whole mark takes. A story holds the resolution instead.

## What it costs

`scripts/measure --row watch`, with 8 servers on 8 cores, 2 million keys, and 400 watchers of 1,024 seats of the hottest event. Each line is one run of 8 s, on a machine whose other cores were building. A change is timed from the start of its write.

| Rate of `onsale` | Poll | Seen at p50, p99 | Servers' CPU for an operation, over that without watchers |
|---|---|---|---|
| 500,000 | 40 ms | 23, 43 ms | 1.07 |
| 850,000 | 40 ms | 24, 48 ms | 1.08 |
| 850,000 | 50 ms, and other watchers' records are passed over by their keys alone | 28, 54 ms | 1.05 |

Those last two changes were not measured apart. In a profile of the second run, the stream's own functions took about 2% of the servers' time, half of it in passing over records. So most of the cost is 10,000 more packets a second.
The p99 of the workload's writes rose in each run: from 7 to 12, 10 to 16, and 9 to 20 ms. The watchers' 400 threads shared the clients' seven cores, so that may not be the servers' doing. Capacity itself was not searched for.

On an idle cluster, the command and Python each saw a change after 27 ms at the median and 51 ms at p99. Each caught up on 200,000 changes at over a million a second.

## What is left

- A token names every branch of its range, at about 15 bytes each. For 21,000 branches that would be 300 KB. The command therefore prints a long token at most every 400 ms, and takes one on standard input. A token of cursors alone would need each group to work out which keys it had at a cursor.
- One group that is unavailable for a whole timeout ends a watch's call, and a resumed watch checks every cursor before it gives anything. So a watch of many groups waits for all of them.

## A refusal threw a watch away
Three of some 4,000 seeds ended with a watcher that was refused as "overloaded" for two minutes on an idle cluster. In the one that was read, servers admit two operations in a turn. A refusal by one group ended the watch, and the next call asked all the groups again in the same order. A refused watch is now kept under its token, and refused groups are asked first. The two were not measured apart.

In another seed watchers fell behind 27 times. Its subscriptions last 1.2 to 2.4 s, and the simulator's watchers rested for up to 3 s. One that falls behind after the last writes have begun now rests for half a second at most.
