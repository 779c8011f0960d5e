# V4: a standby followed a cluster that had gone back

**Decided.** From level 7 each coordinator of marks draws a random ID, its *run*. Group 0 lists the last mark of each of the latest 1,024 runs.
An instant's token names its run, and the follower asks with each new mark whether the last one is in that list. If not, it counts a rollback.
A group that is armed without having its cut of the last counted mark says so, and the list is then begun afresh.
A restart keeps the list, and so is no rollback. An instant of 0.7.0 is still judged by its number and era.

## How it showed

A tester of backups started all servers from copies of their disks, and took five backups before the follower came back. It noted no rollback, and the feeder erased 20 confirmed sales from the standby.

## The cause

The only sign of a rollback was a mark whose number had not risen.

## The fix

See above; `group/marks.cc` has the list. A chain of hashes was not chosen, since a follower that has missed marks could not check it.

## Tests

`MarkHistory`: `ARollbackIsNoticedThoughTheNumbersHaveRisenAgain` and `RestartsAndNewGroupsAreNoRollback`; `OneGroupsHistory`; and `tests/test_old_disks_and_instants.py`.

## What is left

Machines that were restored with their memory went on with the same run. Since [V12](V12-machines-that-go-back-with-their-memory.md), each mark has a run of its own.
