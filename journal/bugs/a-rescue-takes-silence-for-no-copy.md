# A server that paused during a rescue had its copies given up, and all keys were lost

**Status: fixed.** A rescue takes no step for a group while one of that group's servers is silent, unless the operator has named it as lost.

## How it showed

Found by a tester of the operator's tools. Two disks were replaced, and the third had a flipped bit in each store. The trial run named 720 rows. During the real run the third server was paused for 3 s, or restarted, and all 100,000 rows were gone.
Beside a sound copy that was behind, 1,000 confirmed sales were gone, and nothing named them.

## Cause

The command checked that no server was missing only when it began. After that it took the list of copies from each survey, and a survey lists only those servers that have answered it.

## Fix

See [group_salvage.h](../../src/admin/group_salvage.h). If the server stays silent, the command names it and exits with code 4.

The step that sets a revived group's other copies aside had the same flaw, as the tester saw by reading. It waits too.

Another tester then restarted a server while its copy gave rows, and up to 125 confirmed sales went unnamed. The entries that had brought that copy up to date were only in memory, and the command did not look at what an answer with rows said of its copy.
It now takes rows only from a copy that is as it was when asked (`Salvage.BringsACopyUpToDateAgainAfterItsServerRestarts`).

## Cost

If a server dies for good during a rescue, the command must be run again with that server among the lost.

## Tests

`Salvage.WaitsForAServerThatFallsSilent` and `ARescue.WaitsForASilentMemberToGiveUpItsCopy` fail without the fix. The tester's script passes on real processes.

## Attempt to break it

After that mending, a third tester restarted the donor in eight runs. Every missing row lay in a named range.
