# H3: with one disk hung, a clean restart of another server stops writes for good

**Status: fixed.** A member whose disk has held up its answers for 2 s answers from memory, and says so. A survey may use one such answer, if another voter has the asker's generation on its disk.

## How it showed

One of three disks hung, and the other two servers served on. One of them was restarted, and no write succeeded again.

## Cause

An answer waits until the asker's generation is synced. The hung member answered heartbeats, so it was never demoted.

## Fix

The sync is there so that a power cut cannot undo the fence against an earlier process. But the hung member can forget only by restarting, and it then asks the other voter, which remembers.
That leaves one disk remembering the fence, just as a demotion of the hung member would have.

Demoting a member whose disk lags was refused: an idle group cannot tell, and a slow follower followed by the leader's crash would stop the group.

## Cost

Such a restart takes 2 s longer than usual. Answers from memory go only to programs that ask for them.

## Tests

`Demotion.IsNotNeededForARestartBesideAHungDisk` fails on 2d7bd97. `Demotion.AnswersFromMemoryAloneAreNotEnough` holds the limit. On real processes, writes resume after the restart.

## Attempt to break it

- The [model](../model-check.md) includes answers from memory, a twin, and a restart that forgets the fence. It loses a write if any such answer counts, or if a leaver may be the member that remembers. With the program's rule it found nothing in 33 million states.
- `BesideAHungDisk` cuts the power to one or both of the other servers, with or without an empty disk. All four cases stopped before the fix, and serve now.
