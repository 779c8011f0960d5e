# H4: a superseded server and a recovering one wait for each other, with every server up

**Status: partly fixed.** Every way in which it showed is gone. News of a later process spreads at once, a superseded replica waits for recovering members only if that process may hold something, and forgotten starts no longer pass for a later process. What is left cannot be fixed, and the proof is below.

## How it showed

A replaced machine booted, reached one follower, and was switched off. At the next election the live server at its address learnt that it was superseded, and waited for the former leader, which was waiting for it.
A roll-back to 0.2.0, a new disk and a second upgrade gave the same wait with no second machine.

## Cause

Appends and their replies carried no generations, so the follower kept its news until an election. A superseded replica always waited for members that were recovering. And programs of feature level 0 do not pass generations on, so a new disk could draw a lower one than its predecessor.

## Fix

- Appends and replies carry the generations after each change, and once a second.
- From feature level 3, a process that never [claimed](L8-replaced-machine-and-an-empty-disk.md) its address has never counted. If all have answered, there are three voters, and nobody knows of a later claim, the superseded replica starts over.
- It does not wait for a recovering member that has a [restart token](H10-restart-waits-for-a-dead-server.md), whose disk has lost nothing.
- A replica that is no voter, and knows of no later claim, starts over once every voter has answered. The audit before this round found that a former member could be superseded by the floor of the generations alone, and wait for voters that had all restarted and were waiting for it.
- Below feature level 1 it starts over at once. It also stays established there: review showed that a roll-back can supersede two sound replicas at once, which would otherwise [stop the group](L2-two-empty-disks-set-a-group-back.md). Two machines at one address were never covered at that level.
- A generation is now drawn above the wall-clock time as well as above the table. A start on an old or new disk, or after a roll-back, used to draw below starts that its table had lost, and whoever remembered those told of a "later" process that never was.
  Nothing trusts that time: any generation above the table is safe, and a wrong clock only brings the old behaviour back. This makes the program more like [the model](../model-check.md), whose latest process always has the highest generation, so the model is unchanged.
- A generation from a fast clock may lie above the floor that a rescue sets. So a message from an earlier era is now turned away whatever its generation, and its table is not read. The model has always had that rule.

Two replicas that are superseded at the same time also wait for each other. And the wait remains where the later process may really hold the only good copy, because the recovering member's disk may be old. There [safety and service conflict](waits-that-safety-needs.md).

## What cannot be fixed

A and B are the voters. C tells B of a later generation at B's address, while A is rebooting. In one run that process never got further than asking C. In the other it recovered, committed a write with A, and is now cut off, and A's disk has gone back to before it started.
The three that are in touch have the same disks, memory and messages in both. If B carried on, the second run would lose the write although a good disk holds it: the model's `StartOverBesideOldDisk` finds that. So B waits in both.

## Cost

About 100 bytes a second between a leader and each follower. A generation takes nine bytes in each message, where it took five. Two clones of one disk that start within 16 ms of each other draw the same generation once in 2^24 times, where it was once in 2^32.

## Tests

`GlimpsedTwin.DoesNotLeaveTwoLiveReplicasWaitingForEachOther` and `IsNotWaitedForBeforeAnUpgradeIsComplete` fail on 2d7bd97. `RestartToken.EndsTheWaitOfASupersededReplica` and `FormerMember.ThatTheFloorSupersedesDoesNotWaitForThoseWhoWaitForIt` fail without the two later rules. `DatedStarts.ThatWereForgottenAreNotTakenForAnotherMachines` and `FromBeforeARollBackSupersedeNobodyAfterTheNextUpgrade` fail unless generations go by the time, and `Rescue.NorByOnesThatRememberStartsInTheFuture` without the rule on eras.
`DatedStarts.AreStillTakenForAnotherMachinesIfTheClockWentBack` is expected to fail for the wait that remains. On real processes, neither case stops a group any more.

## Replaced tests

`OldDisk.AnAnswerFromBeforeTheLeaderForgotIsNotEnough` needs a leader that has not heard of a restart, and a follower's reply now tells it. The test loses that reply. The checks are the same.

`Twin.IsImaginedFromStartsThatOnlyADemotedMemberSawUntilTheNextRestart` was expected to fail. Its story is now told twice under `DatedStarts`, with a right clock and with one that goes back.

## Attempt to break it

By reading only. If a superseded replica wrongly takes the later process for harmless, it is still not established, so with a second bad disk the group stops and loses nothing. The price is that two replicas which are superseded at once, both with sound disks, need a rescue. Below feature level 1, where a roll-back can cause that, they now stay established. The model now covers starting over, as if all the answers came at once, and finds nothing.

The replaced test was reviewed. It loses one more reply to reach the same state, and its checks are the same.

A second review showed, with a story on the Raft layer, that an upgrade after a roll-back could supersede two sound replicas at once, and leave their group needing a rescue. That is mended as above.
It could still happen if the cluster's level rose before the last server to be upgraded had opened the replica that remembers the earlier generations, until those went by the time.

The mending for level 0 was reviewed by reading only. A replica is given the level when it is made, and the level is that of its server's directory. So the check for an old disk is off only on a server whose directory is of level 0,
which includes a disk from before such an upgrade. At that level two live processes at one address no longer pause before they supersede each other.

A tester read the latest rule, and found no hole. Four replaced machines healed with no operator.

A tester attacked the latest change. Two runs under load with one server's clock wrong by up to a year at each start, old copies and 8 rounds of lost servers, and two with upgrades and roll-backs at levels 0 and 2, lost nothing and logged no superseded process. The replaced test was read, and is as strict.

## Known issue

A server that learns of a later process at its address waits for members that are rebooting, and they wait for it, if that process got as far as recovering or the group has only two voters. It takes a second machine at that address, or a replaced disk together with a clock that has gone back, and a reboot within about two seconds of the news. No data is lost; `status` names the server to restart.
