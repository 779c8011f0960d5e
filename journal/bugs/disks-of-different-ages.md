# After a restore from snapshots of different ages, two groups served the same keys, and a move dropped rows

**Decision.** After a cold start, a group serves only once it has asked the servers of all other groups whether its keys had moved ([`history_check.h`](../../src/home/move/history_check.h)).
Replicas answer from their state and their unapplied entries, so no other group needs a leader, and one dead server costs a second.
A group of which any member kept running, or has a restart token, does not wait at all.
The price is that two dead members of one group keep every cold group waiting, until one returns, `--trust-disk` or a rescue.

## How it showed

Found by a tester of the operator's tools. Six servers were restored from snapshots that were a few seconds apart, and `status` said healthy. Of 8,700 inserts that were then acknowledged, 458 to 732 were gone after the rescue that `verify` asked for, which named no loss.
In one run of three, 72 seats from before every snapshot were gone too.

## Cause

The older disks had the source of some moves, which still held the keys, and the newer ones had the target. Both served those keys, and only `verify` looked for that.
The source also gave its next move a number that it had used. The target took that for a repeat, and answered with the earlier outcome, so the source dropped rows that nobody had adopted.

## The first fix

- A target tells the number of the last move from a source in each answer to it. A server that leads a group asks every other group for that, once in the life of its process ([`history_check.h`](../../src/home/move/history_check.h)).
- A source that does not know that move logs so, and then neither serves nor moves keys until a rescue. It learns this before it seals anything, so no number is used twice.
- A rescue lets such a group keep only the keys that no sound group holds, and names those that it takes from a group which was serving them.

If keys have two owners, some group along their way has forgotten a move that the next one remembers. So that group stops, and `status` is not healthy. It need not be the first, if the keys moved twice between the snapshots.

That left a gap. The source served until the target had a leader and answered, and for good if the target had been restored too and the keys had moved on from there. To wait for every other group's leader would have let one dead server stop the cluster after a power cut.

## The second fix

| Question | Options | Chosen, and why |
|---|---|---|
| Whom to ask | Each group's leader; or each server, for all its replicas | Servers. No leader is needed, and 481 groups on 120 servers ask 58,000 questions a round and not 231,000 |
| What shows a move | Only the move's number; or also a higher epoch of the keys | Both. The number misses keys that passed through a second restored group. The epoch misses a slice that moves between two answers |
| | Stop every cold group if *any* group has forgotten a move | Not built. It is complete with no epochs, but each leader would need every pair of groups' numbers, from replicas that cannot tell whether an unapplied seal took effect |
| A slice that moves during the check | Remember departures; or ask twice | Twice. It needs no new state, and the slice would have to make two whole moves, the second within one round trip. The group in the middle is caught by its number in any case, and `status` then asks for a rescue |
| Whose majority | That of the directory's members; or of the voters in the best log | The voters. The directory also lists a newcomer with nothing, so one dead server beside a replica that was moving would have stopped everybody |
| When a majority counts | At once; or after a second | After a second. With snapshots of different ages a group often has two old members and one new, and the two old ones would answer first |
| How a follower learns that the group is warm | A logged entry; a bit in Raft's messages; or it asks its fellows | It asks. An entry cannot be told from its own replay on an old disk, and Raft stays as the model has it |
| What a restart token says | That the group is warm; or which of its replicas were | Which were. Otherwise killing the servers of a waiting group would end its wait |
| Servers of 0.4.0 | Check only from level 4; or go by each server's program | By the program, since a restored directory may be of level 3 with only new programs running. An old server is not waited for, and its groups' leaders get the old question |

Three things would have stopped a sound group, and were found by reading. An unapplied adoption may yet be refused, so it counts at the source's epoch and not the slice's.
A copy that a rescue has revived may commit an adoption that its group had discarded, which raises the epoch of keys that are not its own, so it says nothing of epochs before its era.
And a `ForgottenMove` that is proposed during a rescue could land behind the settlement, so none is.

The new kind of run found one more state, in 1 of its first 150 seeds. Both ends of a move were restored, and group 0 was not. Each key then had one owner, but its route led for good to the target, and `rescue` found nothing to rescue.
No answer was wrong. `rescue` now also goes ahead while `status` lists a `no_owner` outage, since its settlement writes every route anew. That outage shows only while calls are being refused.

## What is left

A move is missed for as long as only a server that is down knows of it, which takes two old disks in the target's group too, or only servers that the restored directory does not list.
The first is [the case that cannot be told](two-bad-disks-that-look-current.md) from a power cut that one server does not return from. The questions go on, so the group stops once such a server is heard.

## Cost

In a simulated cold start of 120 servers, with keys in all 480 groups, the check took 126,000 questions and 58 MB, half a megabyte a server. Every group was serving within the same 10 ms as the last election, 350 ms after the start; the simulator charges no time for computing there.
That is two round trips, and two questions from each group that holds keys to each server. No new entry, and four bytes more in the restart token.
After a power cut from which two members of one group do not return, *no* group serves until the operator acts; before, the others did.

## Tests

`ColdStart.*` has a target that is down, keys that passed through a second restored group, a move that is only in one replica's log, and the waits that must and must not happen.
`SourceRestored.SellsNoSeatAgainThoughTheTargetHasNoLeader` used to be expected to fail. Runs of the kind `staggered-restore` do the same under load, and catch the planted bug `serve-unchecked-keys` in 4 of the first 16 seeds.

## Replaced tests

- Two `WithoutTheTop` stories cut the power of all twelve servers and lost two for good, which is now the wait above. They need only that no server has a copy of the top branch, so the ten are killed instead. Their checks are the same, and `ColdStart.TwoDeadServersOfAnotherGroupAreWaitedForAndNamed` has the power cut.
- `SourceRestored.DoesNotUseTheNumberOfThatMoveAgain` dropped the old question so that the source would try a move. It now drops the new one, and starts the servers with `--trust-disk` to the same end.

## Attempt to break the first fix

Another tester made seven runs of random operations under load, with 18 rescues, drains, new servers, wiped and restored disks, full restarts and upgrades. No sound group stopped, nor did any in 19 runs of the check of the promises.
Two restores from staggered snapshots were reported as not healthy, and after the rescue no seat was missing. In one more run, groups of release 0.3.0 had really gone back. They stopped after the upgrade, and a rescue named its losses.
