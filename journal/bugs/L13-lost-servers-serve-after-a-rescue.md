# L13: servers that a rescue gave up serve their old copies again

**Status: partly fixed.** What is left cannot be fixed, and the proof is below. Voters that have all restarted first ask every server that a rescue could have chosen.
And every packet from a server tells of the latest rescue, after which its receiver neither serves nor believes a copy from before it. The old copies answer only while no such packet has reached them or their client.

## How it showed

One server went down, and was demoted. The other two were then lost, and the first was rescued and sold a seat. When the two booted with their disks while the survivor was down or out of reach, they said that the seat was free and sold it again.
They did the same if they had only been cut off, or were started with `--trust-disk`, even to the client that had bought the seat. And a sound group could move keys to such a copy, which was later discarded with them.

## Cause

The two were a majority of their own group, so they recovered or carried on without the third. Only a Raft message from the revived group could tell them of the rescue, and clients did not look at eras at all.

## Fix

**At a start.** `Survey::missing` does without the demoted member, and any newcomer or leaver that the directory names, only if some voter has answered that has not restarted, or has recovered since.
To the two, a rescue from the third looks just like its death, so they must wait in both cases or in neither.

**Afterwards,** from feature level 3. [`home/eras.h`](../../src/home/eras.h) has the rules:

| Who knows the era | What follows |
|---|---|
| The home's server, from any other server's packet, or from its own disk | The home refuses everybody, and takes no keys. `status` names the outage `given_up` |
| The client, or a server on the way | The request states it, and the home refuses that request before it logs anything |
| The client, only by the time of the reply | It drops the result, and tries again |

A mirror, at a client or a relay, keeps the era of the check that confirmed it. The gateway is one client, so what any of its connections has met protects all. A forked child inherits the era.

One number serves for the whole cluster, wherever a key has moved since, because a rescue freezes every group in its era before it settles any. The era is announced only then, so a rescue that is cut short stops no sound group.
A group that is founded later has the era from its branches' epochs, or while it has none, from the directory.

A client's word stops only its own request. It has no proof that a server could check, so if it counted for more, a read-only client could stop the cluster.

## What cannot be fixed

Call the lost servers, and all that has only exchanged packets with them, their *side*. Suppose that no packet from a process that knows of the rescue has reached that side. Compare two runs:

1. The third member is dead or cut off, and nobody rescues anything.
2. The third member is cut off at the same moment, and is rescued.

Each process on that side has the same disk and gets the same packets in both, so it does the same. In the first it must serve: two of three are up, which is the failure that the system exists to survive. So it serves in the second.
To refuse in both, a group would need all three members for every write. A lease from outside the group is no way out, since a cluster may have only these three servers, and the third can grant nothing in either run.

The same holds if the survivor is on that side with an empty or older disk. It is then in the very state in which it would be had it lost its disk without a rescue, and one lost disk must be survived too.
And `--trust-disk` is by definition the operator's word that there was no rescue, in a case where the servers would otherwise wait.

## Cost

While one member is dead, the other two may restart one after the other, as before. If they restart *together*, they wait until the dead one is back or the operator says `--trust-disk`. After a power cut to all, a dead newcomer or leaver is waited for likewise.

Once a cluster has been rescued, each packet, continuation and result is about seven bytes longer. The directory and the identity each have a new field.
If all servers are restored from copies that are older than a rescue, clients that have seen it are refused until they are restarted, and say so. If only some groups are, they need another rescue.

## Tests

Both first cases of `LostVoters` sold the seat twice before the rule at a start. `OldDisk.VotersThatHaveAllRestartedAskEveryServerThatTheHintNames` holds the leaver's case.

These failed before eras were stated: `LostVoters.AreNotBelievedThoughTheyTrustTheirDisks`, both `GivenUp` stories under all six policies, `GivenUpServers.AreNotBelievedInAReplyThatWasOvertakenByTheNews` and
`GivenUpServers.StopForEverybodyOnceAnyServerHasToldThem`. `GivenUpGroup.TakesNoKeysFromASoundOne` lost its key with the rule on moves taken out.
`RelayTest.AMirrorAnswersOnlyTheReadsThatWouldBelieveItsHome`, `ClientThatMakesUpARescue` and `GroupsFoundedAfterARescue` hold the rules to their limits.

The case that cannot be fixed is expected to fail in its two forms: `GivenUpServers.ServeWhileNoNewsOfTheRescueHasReachedThemOrTheirClient`, and `LostSurvivor.DoesNotHelpTheLostServersToServeTheirOldCopies`.

One of the two original reproductions passes. The other gets no wrong answer, but expects the only voter to serve again after a restart, which [L4](L4-old-disk-of-a-lone-voter.md) forbids. `LostVoters` replaces it.

## Replaced tests

- `Demotion.BothRecoverFromAPowerCut` required the two to serve without the demoted member, which is this bug. `Demotion.BothWaitForTheDemotedMemberAfterAPowerCut` requires that they wait, say for whom, and keep the write once one disk is trusted.
- The simulator's operator never helped a wait for a demoted member. It now does if no voter has recovered, and only on a server whose disk it has not changed. Its test tells it of the disk that it sets back.

## Attempt to break it

The [model](../model-check.md) finds this bug under the old rule at a start, and nothing under the new one for a rescue from any voter or demoted member. It broke the first version with a rescue from a leaver. With the rule on hinted servers, `Rescue.FromAMemberThatIsBeingRemoved` finds nothing.

Both replaced tests were reviewed. The first required this bug. The simulator's operator helps in just the new wait, and never vouches there for a disk that was changed.

A second review found that the demoted member's answer counted even if it had lost its disk since the rescue, and a story confirmed that. Its referrals must now answer too.
That only adds servers that must answer, and each of them is asked, so it can cost time but no answer.

A tester of the eras ran clients of five policies and a gateway that had met a rescue. The old copies, which still ran, refused them, and with both sides in reach they got right answers. A rescue under 72a7bf6, an upgrade, a second rescue, growth and a drain kept every row.

## The argument, checked again

The two runs above are the same to the lost side only if nothing that it *needs* in the first is missing in the second. These were tried as such a thing:

| Candidate | Why it fails |
|---|---|
| A lease from group 0, or from a majority of all servers | With three servers the lost two are that majority. With more, it would fence them, but every group would then stop whenever group 0 has no leader, and its safety would rest on clocks |
| [The check after a cold start](disks-of-different-ages.md) | It helps: lost servers that reboot must now reach the other groups' servers before they serve, and any of those tells of the rescue. It does nothing for two that kept running, nor in a cluster of three |
| `rescue` waits out a lease | The two renew each other's for ever |
| The client asks a third server | On that side it reaches none, and in the first run must be served all the same |

So the argument holds, and the guarantees state it as a condition: the lost servers are stopped, and stay so until their disks are emptied.

## Making it hard to miss

`rescue` refused only if a lost server answered the operator's own machine. A wrong firewall or a split there let it go ahead while the survivor was still hearing from them.
Each server now lists whom it has heard in the last 2 s, and `rescue` refuses if any has heard a lost one; it waits up to 4 s for that to pass, since the packet may have been its last.
The trial says that silence does not show a server to be stopped, and the real run ends by naming the servers to keep stopped.

A new flag or a question at the terminal would have been more insistent. Both would break the scripts that the guide has described so far, in the middle of a disaster, and neither adds any knowledge.
