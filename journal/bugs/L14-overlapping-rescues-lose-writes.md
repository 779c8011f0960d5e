# L14: two overlapping rescues lose writes made after the first has finished

**Status: fixed.** A rescue stops reviving a group that has a majority again, and a replica refuses to be revived if it has had a leader since the rescue chose it.

## How it showed

Two rescues began within a second. After the first had finished and the cluster was healthy, the former survivor was cut off for a moment, and an insert that had been confirmed meanwhile was gone.

## Cause

A rescue chose its survivors once, and repeated `revive` for 30 s whatever later surveys showed. A replica obeyed whenever it heard no leader.

## Fix

`RescueTask::spare_recovered_groups` treats such a group like any other that has a leader, and does the same for one that it was salvaging. From feature level 3, `revive` also names the last term of the log that was chosen, which stops a request that is already on its way.

## Cost

One new field in `revive`, which is not logged.

## Tests

`TwoRescuesAtOnce.LoseNothingThatIsWrittenAfterOneIsDone` lost the write before the fix. The original story passes.

## Attempt to break it

Read for a second rescue that cannot see the first one's survivor, and for a disk that returns during a rescue. Neither loses a write. The check of the last term covers `revive` only, so a request to salvage that is already on its way is not refused.

Runs that begin with a rescue found an older fault in 2 of 40 seeds: a revived group had handed its lead on before the rescue heard from it, and the rescue never finished. That was mended with this fix, and 260 seeds passed.

A second review read two rescues with one era and with two, a group that recovers during a salvage, and requests that arrive late. No loss was found. Only `revive` names a term: a late request of a salvage is refused by a home or in a later era, and otherwise relies on the rescue's last survey.
No test held the check of the term by itself. `LateRequest.ToReviveIsRefusedByAGroupThatHasHadALeaderSince` now does, and loses a write on 2d7bd97.
