# H12: the leader dies while it refills a disk, and the group stays down

**Status: fixed.** A replica that has its target and hears no leader copies from the best log among the answers so far.

## How it showed

A server started with an empty disk, and its leader died during the copy. The third member held every committed entry, but the group took no write again.

## Cause

The replica chose whom to copy from only when a survey concluded, and chose nobody if a leader had answered. Later surveys waited for the dead leader.

## Fix

`Recovery::poll` chooses again. The target stays that of a complete survey, so if only the dead leader had reached it, the replica still waits, as it must.

## Cost

None.

## Tests

`EndlessWait.NotForAMemberThatDiedWhileADiskWasRefilled` failed for the leader's death before the fix. The original story passes.

## Attempt to break it

Read for a dead leader's answer that stays in an open survey, and for a copy that lowers the target. Neither is possible for long: the survey ends or begins again, and the target comes only from a complete one. The [model](../model-check.md) already lets a replica that has its target copy from anybody with a better log.

A second review read the choice of a source for a dead leader's answer that stays in a survey, for a source that changes during a copy, and for a copy from a log that is worse. Nothing was found.
