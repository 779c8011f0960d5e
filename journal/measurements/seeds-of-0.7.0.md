# The seeds of 0.7.0, and the size of the code for time

**Result.** Of 10,000 new seeds with faults of clocks, 9,992 passed. None showed a loss, a wrong answer or an early end, but one history was too hard for the checker and has no verdict.
Of 1,000 seeds of `five-pairs`, 989 passed. The others did not get back to five healthy replicas within 120 s under load, and that is not mended.
The code for time has 2,323 lines, against 2,370 in 0.4.0.

## Batches

All are on 3093864, with operations on several keys.

| Kind | First seed | Runs | Failed |
|---|---|---|---|
| `wrong-clocks` | 41000000 | 2,000 | 41001938 |
| `slow-clock` | 41100000 | 2,000 | 41101857 |
| `followed-jumps` | 41200000 | 2,000 | 41200250 |
| `brief-jumps` | 41300000 | 2,000 | 41301646 |
| `five-wrong-clocks` | 41400000 | 2,000 | 41400596, 41400772, 41401148, 41401264 |
| `five-pairs` | 42000000 | 1,000 | 42000059, 064, 177, 440, 489, 502, 605, 763, 828, 915 and 957 |

A further batch of `five-pairs` was stopped unfinished, with three more failures of the same sort.

- In the four of `five-wrong-clocks` no mark was taken in time. The cause in the first two was slow repeats of lost news, which was fixed afterwards. The batch was not run again.
- In 41001938, 41101857 and 41301646 a watcher never saw the last writes. They were not traced.
- In 41200250 the checker's search ran out of CPU time, on a history with over 200 unknown writes, 121 of them batches and claims.

## Five replicas that do not catch up

The cluster serves, but groups stay at three or four healthy members, which are sent one snapshot after another, or slow ones.
Seven of the eight seeds that were looked at had drawn under 23 KB for `max_catch_up_bytes`, which is usually 160 MiB. Three had snapshots limited to about 50 KB a second or less.
The guess is that the load runs at the pace of the three current members, and nothing slows it for the other two.
With the usual bounds on catching up, snapshots and entries in flight, all eight pass. That was on a later commit, where they were not also run as drawn, so it is no proof. The kind was left as it is.

## `five-zone-and-one` with drawn timers

That kind is given Raft's usual settings. On a build with drawn ones, seeds 1 to 300 passed, and so did 1 to 16 on a later one. So the easing seems needless, but it has not been undone.
An unfinished batch from 43000000 had three failures: two of marks, and a final read that was refused in 43000291, which was not traced.

## The code for time

The 2,370 lines of 0.4.0 are `reset_time_task.cc` and the two files each of `guarded_clock`, `unshiftable_holds`, `leap_follower`, `date_set`, `group_time`, `hold_shift`, `member_clocks` and `peer_clock`.
The first three pairs are gone. `steady_clock`, `votes`, `anchoring`, `timekeeper`, `older_homes` and `moved_holds` are new, and the sum is 2,323. Neither count has the expirer, the clocks' interfaces, or the lines about time in other files.

## A restored hold that ended 71 ms later

A test compared expiry times exactly after a restore, and failed under the thread sanitizer. A load stores them exactly. But the cluster then spreads the rows, and without synchronised clocks a hold gains its move's delay, which shows beyond 50 ms.
That was found by reading. To hide any delay, a group would have to make all its holds wait as long. So tests now compare exactly where nothing moves, and elsewhere within what [the manual](../../docs/time.md) allows.

## Replayed later

The first six still fail on a build of 3093864b. That build was then changed only from the moment of the failure on, so that each run kept its course.

| Seed | Finding |
|---|---|
| 41200250 | Its history was saved before the check. Release 0.8.0's checker judges it in 4 s: 9,042 calls, and **every promise holds** |
| 41401148 | It fails with twice the time, and passes with 98621e5b's fixed interval for a mark's messages. So that was its cause |
| 41101857, 41301646, 41401264 | Each passes, with every change right, when it is given twice the time. So the watcher or backup was slow, and missed nothing |
| 41001938 | The same with eleven times the time. Neither that interval nor V10's longer poll helps. Its refusals were for an unavailable home |

Why those four were slow was not found. 66bace97 mended a watcher that got one answer for each call, which would fit. 43000291 was of an unknown commit, and was not replayed.
