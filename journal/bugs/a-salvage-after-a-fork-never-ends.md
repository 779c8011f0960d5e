# After two rescues had forked, a salvage on a third server never ended

**Status: fixed.** No data was lost, unless the operator gave that server up to end the wait.

## How it showed

Found by a tester of the operator's tasks. After [a fork](a-fast-clock-dates-a-rescue.md), the side that was kept had one bad byte. The best copy to build on was an older one, on a server of neither side. `rescue` said that it was not finished, however often it was run.

## Cause

A server installs a salvaged copy only once it has the directory that the rescue goes by. After a fork it may not take the directory of another halted era, so it waited for good.

## Fix

Only group 0 needs that directory, so no other group waits for one that is halted ([`salvage_service.cc`](../../src/control/salvage_service.cc)). Group 0 is begun again on a server that has it, if one of its members does.

## Cost

None. No format changes.

## Tests

Each case of `DamagedFork.ASalvageEndsOnAServerThatHasAnotherDirectory` fails without one half of the fix. On real processes, the tester's case now ends at the first run, with every row.

## Attempt to break it

Another tester reran the case twice on real processes, and the rescue ended at its first run with every row. In three random runs with a fork and damaged disks every rescue ended, and every row that differed had been named.
