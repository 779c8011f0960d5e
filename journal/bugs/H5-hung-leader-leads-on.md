# H5: a leader whose disk or checkpoints hung led on, while `status` said healthy and safe to stop

**Status: fixed.** A server that has been waiting for its disk for 3 s hands its groups to any member that is four times quicker. Checkpoints that do not end count as such a wait.
`status` does not count that server's replicas, and says why.

## How it showed

Minutes after one disk hung, its server still led, and refused every key that was not in memory. That needed only that the other members' disks had taken 20 ms for a sync now and then.
If just the node stores hung, writes stopped for good. `status` called the two sound members safe to stop.

## Cause

- A member that had been slow in the last minute was never chosen as a successor. That keeps groups from going round when all disks are slow.
- Only the log and reads of nodes counted as waiting for the disk.
- A leader reported itself as up to date, whatever it had synced.

## Fix

- A server that is [stuck](../../src/control/slow_server_detector.h), with waits of 3 s, overlooks a successor's past slowness.
- A successor must first store three empty entries, one after another. An idle disk seems quick, and a slow one reports itself meanwhile.
- A checkpoint counts as a wait after 30 s, or after 5 s if writes are being held back for it.
- A leader is judged by its own disk, as its followers are. A stuck server's replicas are not healthy in `status`, whether they lead or not.

A hung disk to which nothing is written, and from which nothing is read, still goes unnoticed. A member whose checkpoints hang is not replaced until it has also stopped taking entries.

## Cost

One new field in a status. A leader whose disk is more than a heartbeat or two behind its group is now shown as not healthy. The three entries put a slow server's hand-over off by 150 ms or more.

## Tests

`HungLeader.*` has three stories: a hung disk among slow ones, and hung checkpoints with and without writes that wait for them. Without the fix all three failed, on who leads and on `status`.
The original story of a hung disk among slow ones now passes in all three of its cases, and so does the script that hangs the checkpoints of a real process.

## Attempt to break it

All three disks were made equally slow, at up to 0.5, 2, 4 and 8 s a step, for two minutes. With writes, the leader never changed. With lookups alone and no cache, only the leader waits, so it hands over, and each election waits for the disks.
The group had no leader for 2, 18, 65 and 99% of the time, and on 2d7bd97 for 11, 40, 64 and 91%. So this was older than the first fix.
Since a successor has had to store the three entries, the group has had its leader all the time, with steps of 0.25 to 0.5, 1 to 2, 2 to 4 and 4 to 8 s. With a single entry, it had none for 7% of the time in the first case.
`HungLeader.KeepsItsGroupIfAllDisksTakeSeconds…` was expected to fail, and passes. `HungLeader.HandsOverThoughNothingIsWritten` holds the other side. No test was replaced.

A tester hung a leader's disk twice, and it handed over with no failed write. With all disks slow, it kept its group.
