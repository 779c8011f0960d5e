# A pause during a rescue left a group's replicas with different rows for good

**Status: fixed.** One run of the command asks only one server to install a group's salvaged copy.

## How it showed

Found by a tester of the operator's tools. The server that was installing was paused for 4 s. The rescue succeeded, and `status` was healthy, but three dumps had 99,281, 99,341 and 99,820 rows, according to which server led.

## Cause

The command did not remember whom it had asked. When that server missed a survey, it asked another, in the same era. Both checkpoints then had the same term and index, so Raft took them for equal.

## Fix

The command [waits for a silent server](a-rescue-takes-silence-for-no-copy.md). If the best copy changes for any other reason once it has asked, it gives up. A repeat has a later era.

Two commands that begin in the same second have the same era. They see the same copies and so choose the same server, provided that they name the same servers as lost.

## Cost

None, but for that repeat.

## Tests

`Salvage.InstallsOnOneServerOnly` fails without the fix. The tester's script passes on real processes.

## Attempt to break it

A tester paused the installer again, and ran eight pairs of overlapping commands. None installed twice. But [a fast clock](a-fast-clock-dates-a-rescue.md) let two rescues share an era, and [an overtaken command](a-second-rescue-ignores-sound-leaves.md) named false losses. Both are fixed.
