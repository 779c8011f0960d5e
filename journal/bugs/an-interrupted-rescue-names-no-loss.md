# A rescue that was interrupted and repeated never named the keys that it had lost

**Status: fixed.** The command now prints each loss before it sends the step that causes it. The home that takes over keys with no owner logs them too.

## How it showed

Found by a tester of the operator's tools. A group lost all three copies, and `rescue` got Ctrl-C in its last second. The repeat said only "Every key has one owner again."
Half of the rows read as absent, and neither run nor any log named a range, so the operator could not know what to restore. That happened in 3 runs of 3.

## Cause

The lost ranges were only in the command's memory, and were printed at its end. Once they have a new owner, nothing tells them from ranges that were always empty. The same held for a salvage's `LOST` and `STALE`, and for a run that timed out.

The tester also found that a trial run finished an interrupted rescue, and emptied those ranges, without `--accept-data-loss`. It now changes nothing, and asks for that flag.

Another tester interrupted a salvage while it filled lost leaves from an older copy. The server kept those rows, so the repeat named none of them as `STALE`.
A copy now lists the ranges that were filled, and a later run names them all (`Salvage.NamesOldRowsThatAnEarlierRunFilledIn`). Some of those may be current.

## Cost

Each such line is printed twice: to standard error beforehand, and in the report at the end. A salvage's answer has a new field.

## Tests

`Rescue.NamesLostKeysBeforeItGivesThemANewOwner` and `DamagedCopy.ItsLossIsNamedBeforeItIsInstalled` fail without the early lines. The tester's script passes on real processes.

## Attempt to break it

A tester restarted the server that was about to install. The command then announced as lost the ranges that it was filling again. It now announces only what a request to install gives up (`Salvage.NamesNoLossWhileItFillsTheBaseASecondTime`).
