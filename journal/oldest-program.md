# Refuse old programs, and not old data

**Decision.** Only servers of feature level 3 (release 0.4.0, commit 63f39dd) or later may join. Others are ignored, with a warning that names the way forward.
Data of every level still opens: planners and homes raise it to level 3 at once, and a home serves nothing until its group has logged that.
So no code tests a level below 4, except to apply old entries. Stored archives of four releases stand in for their programs in the tests.
A client of 0.3.0 cannot be refused, since nothing that it sends tells it from one of 0.4.0.

The oldest level has [since risen to 7](#from-level-3-to-7).

## The problem

Each of 23 features had a path for clusters below its level, and four known issues lay only on those paths. CI built two old commits to exercise them.

## Options

| Option | Verdict |
|---|---|
| Refuse data directories by their format number | No. Every new group begins at level 0, and stored data must open |
| Let level 3 wait for every server's offer, as other levels do | No. A home would serve nothing while one server was away, or while an old settings file said `feature-level = 2` |
| Raise to level 3 without offers | **Chosen.** Every program that is listened to knows it. A `--feature-level` below 3 counts as 3 |
| Refuse old clients | Not possible for 0.3.0. Its greeting has the same wire version, and each field that 0.4.0 added is sent only sometimes. Raising the wire version would refuse 0.4.0 too. The version check of 0.2.0 is now malformed |

A server marks its disk with level 3 at its first start, since it now always writes a spare copy of each checkpoint's record, which 0.3.0 would take for damage.
So one server that is upgraded too far can go back to 0.4.0, but not to 0.3.0. That was tried by hand beside two servers of 2d7bd97: they served throughout, 2d7bd97 refused the disk, and 63f39dd took it.
That trial also showed about 100 warnings a second, one for each packet. There is now one a second.

## A wrong guess

That refusing old programs would by itself end [the wait for a full disk](bugs/a-full-disk-holds-an-upgrade-back.md). Its story still applies from level 3 to 4: a server that cannot save the directory never used it, so its homes stayed behind.
Marking the disk is not what makes a group's rise safe, since followers take such entries unmarked, and an older program stops at them. So a home now logs any level that its server has heard of.

## Tests

[`tests/test_old_data.py`](../tests/test_old_data.py) opens an archive of about 50 KB from each of 72a7bf6, efa073e, 2d7bd97 and 63f39dd, with every clock set back to when it was made. It repeats 24 writes by their request IDs, and compares every row and hold.
Setting back only the servers' clocks did not work: `status` then calls the cluster unhealthy. The dumps of older programs have no expiry times, so those are checked with `ttl`.

The 23 stories of clusters below level 3 went with the states that they showed. So did the story of a load that finds no room for a session, since a load now always takes a request ID instead.

## From level 3 to 7

**Decision.** With 0.9.0, the oldest program is 0.8.0 (9b24df91, level 7). The mechanism above is unchanged: only `kOldestFeatureLevel` moved.

The path of a call is about to be rewritten, and each path for a mixed cluster would have had to be carried through that. CI built 0.4.0 and 0.7.0, and so never tried an upgrade from 0.8.0, the only one that users of the last release make.
Three open bugs (R34, R46, and most of T20) were faults of programs that can no longer be changed.

| Gone | Kept, because stored data may need it |
|---|---|
| Keeping time beside homes of 0.4.0: `older_homes`, hidden clocks, leaps in packets | `first_anchors`, and the offsets that were stored beside such homes |
| The command's rules for restores below level 7, and its plain scan below level 6 | `standby_gate`, and the restores that only the groups list. A standby of level 6 is not converted at a start |
| Waits and nonces for followers and watches of 0.7.0 | Every test of a level in `group/` and `tree/`, which say how old entries are applied |
| Asking leaders about moves for servers below level 4; guards for deciders below level 7 | A rescue's tests of a group's level, since a group without a majority cannot log a higher one |
| Some 45 tests of the directory's or a group's level | `Packet.clock_standing`, unread: 0.8.0 sets it, and a link with TLS is closed at an unknown field |

A follower of 0.7.0 cannot be refused. Its query for a mark is the same as the first of a follower of 0.8.0.

The tests of upgrades now run 0.8.0. Where they need the stored state of level 6, they run it with `--feature-level 6`.
The stories that held a cluster at level 3 or 6 now hold it at 7. Those tests went whose subject did: the refusals of operations below their level, hidden clocks, two runs with the clocks of 0.4.0, and the commands of 0.7.0.
