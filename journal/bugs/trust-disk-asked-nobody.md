# `--trust-disk` asked nobody, so a wrong word lost writes that a running member could have given back

**Status: fixed.** A server that is started with the flag now recovers like any other. The operator's word stands in only for members that stay silent for 3 s after a quorum has answered.

## How it showed

Found by the audit before this round. The flag is for a wait in some groups, but skipped recovery in all of the server's groups. On an old disk it lost writes also where every member was up, and servers that [a rescue had given up](L13-lost-servers-serve-after-a-rescue.md) served without asking the survivor.

## Cause

A trusted replica became a follower at once.

## Fix

It takes a generation, surveys twice and catches up with the best log among those who answer (`Recovery::may_conclude`). An answer that tells of a later start on another disk voids the word, and one from a later era ends the replica. The flag does not override a group's [stop after two bad disks](L2-two-empty-disks-set-a-group-back.md).

A wrong word still loses the writes that only the silent members hold. [Nothing can tell](two-bad-disks-that-look-current.md) that from a right one.

## Cost

A start with the flag serves 3 s later, in the groups that have a silent member.

## Tests

The three cases of `WrongWord`, and `LostVoters.AskTheSurvivorBeforeTheyTrustTheirDisks`, fail without the fix. The model checks a right word beside a lost disk.

## Replaced tests

- Three tests used the flag only to get a replica that had not recovered and yet voted: `Demotion.AMemberThatIsElectedToFinishItsOwnStepsDown`, `Lease.ARestartedReplicaWaitsALeasesLengthBeforeItVotes` and `OldDisk.AHalfFilledReplicaDoesNotPassForTheMemberThatOnceStoodThere`. They now start it as a salvaged one, which is the old path. Their checks are the same.
- `OldDisk.TheOperatorCanConfirmAVoterThatCrashedTheMomentItWasPromoted` now first waits for that voter to recover.
- Three cases of `HostTest` took "is recovering" to mean "is not trusted", which it no longer does. They also require that the replica is not established.

## Attempt to break it

A tester gave the flag wrongly 11 times. Nothing was lost when the member that knew better answered late, or only by way of the third. With the flag on both rebooted servers, service returned 4 times of 4.
