# P7: after a restore from copies of the disks, running clients were refused for ever

**Status: fixed.** While its calls fail, a client gives up a route or a directory that the cluster keeps contradicting, even for an older one.

## How it showed

Every server was set back to a copy of its disk. New clients were served. One that had run through it was refused on each range that had moved since the copy.

## Cause

A client took only routes of higher epochs, and directories of higher versions. The restore had taken both back.

## Fix

`Routes::yield_if_contradicted` replaces the routes of a top leaf, once fresh copies of it have disagreed for 3 s with a route on which calls fail. `Discovery::doubt` asks for the whole
directory after a failed call, at most once in 5 s, and believes the second older one in a row. Both are only hints, so a mistake costs hops and never an answer.

## Cost

A client whose calls fail at their deadlines fetches the whole directory once in 5 s. No format changed.

## Tests

`Restore.TakesBackARouteThatARunningClientHasLearned` and `Restore.AndItsDirectory`. Without the fix, no call of 100 succeeded in either.

The original story, of one moved range, now passes.

## Attempt to break it

Read only. A client that asks only lagging servers can be led to an older directory or route. That costs hops, since homes check every call, and the next newer one is taken as usual. Nothing was found.
