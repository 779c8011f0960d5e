# After a restore from snapshots of different ages, two groups served the same keys, and a move dropped rows

**Status: partly fixed.** A group that has gone back to before one of its moves now stops until a rescue, and `status` says so. It finds that out from the move's target, so not while the target is down.

## How it showed

Found by a tester of the operator's tools. Six servers were restored from snapshots that were a few seconds apart, and `status` said healthy. Of 8,700 inserts that were then acknowledged, 458 to 732 were gone after the rescue that `verify` asked for, which named no loss.
In one run of three, 72 seats from before every snapshot were gone too.

## Cause

The older disks had the source of some moves, which still held the keys, and the newer ones had the target. Both served those keys, and only `verify` looked for that.
The source also gave its next move a number that it had used. The target took that for a repeat, and answered with the earlier outcome, so the source dropped rows that nobody had adopted.

## Fix

- A target tells the number of the last move from a source in each answer to it. A server that leads a group asks every other group for that, once in the life of its process ([`history_check.h`](../src/home/move/history_check.h)).
- A source that does not know that move logs so, and then neither serves nor moves keys until a rescue. It learns this before it seals anything, so no number is used twice.
- A rescue lets such a group keep only the keys that no sound group holds, and names those that it takes from a group which was serving them.

If keys have two owners, some group along their way has forgotten a move that the next one remembers. So that group stops, and `status` is not healthy. It need not be the first, if the keys moved twice between the snapshots.

## What is left

A source cannot tell a restore from a power cut until the target answers: its own disks are the same in both. To wait for every other group would let one group that is down stop the whole cluster, against [the promises](promises.md). So it serves meanwhile.

## Cost

One new entry and one new question, from feature level 3. Each server asks each group once for each group that it leads, and repeats that every second while there is no answer.
A group that went back is down until the operator runs `rescue`, also if the restore was before the upgrade to this release.

## Tests

`SourceRestored.StopsAndSellsNoSeatAgain` and `DoesNotUseTheNumberOfThatMoveAgain` show the two faults. `KnownIssueServesTheMovedKeysUntilTheTargetAnswers` is expected to fail. The tester's case then lost no write, old or new.

## Attempt to break it

Another tester made seven runs of random operations under load, with 18 rescues, drains, new servers, wiped and restored disks, full restarts and upgrades. No sound group stopped, nor did any in 19 runs of the check of the promises.
Two restores from staggered snapshots were reported as not healthy, and after the rescue no seat was missing. In one more run, groups of release 0.3.0 had really gone back. They stopped after the upgrade, and a rescue named its losses.

## Known issue

If all of a group's servers are restored from copies that are older than those of other servers, it may serve keys that it had given away, and sell those seats again. That lasts until the group that took them has a leader and has answered, or until a rescue if they moved on again.
`status` then asks for a rescue, which names those keys. After such a restore, run `roamtree verify` before you let clients in.
