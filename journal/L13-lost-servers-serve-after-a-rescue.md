# L13: servers that a rescue gave up serve their old copies again

**Status: partly fixed.** Voters that have all restarted ask every server that a rescue could have chosen: the demoted member, and any newcomer or leaver that the directory names. If the group was rescued from one, they learn of the new era, and if one is silent they wait.

## How it showed

One server went down, and was demoted. The other two were then lost, and the first was rescued and sold a seat. When the two booted with their disks while the survivor was down or out of reach, they said that the seat was free and sold it again.

## Cause

The two were the only voters of their own logs, so they recovered from each other without asking the demoted member.

## Fix

`Survey::missing` does without those servers only if some voter has answered that has not restarted, or has recovered since. A rescue requires the lost servers to be stopped, so no such voter is left.

Safety and service conflict here. To the two, a rescue from the third looks just like its death, so they must wait in both cases or in neither.

Lost servers still serve if they were only cut off, or are started with `--trust-disk`, or reach the survivor's address when its disk is from before the rescue, or is empty and has taken their directory. In each case they cannot know. A client could refuse their replies once it has seen the later era; that has not been tried.

## Cost

While one member is dead, the other two may restart one after the other, as before. If they restart *together*, they now wait until the dead one is back or the operator says `--trust-disk`, as after a power cut from which one never returns. After a power cut to all, a dead newcomer or leaver is waited for likewise.

## Tests

Both cases of `LostVoters` sold the seat twice before the fix. `OldDisk.VotersThatHaveAllRestartedAskEveryServerThatTheHintNames` holds the leaver's case, which the first version of the fix missed, and `LostVoters.AreNotBelievedThoughTheyTrustTheirDisks` is expected to fail.
Of the two original stories, one passes. The other gets no wrong answer, but then expects the survivor to serve after a restart, for which it [now needs `--trust-disk`](L4-old-disk-of-a-lone-voter.md).

One of the two original reproductions still fails, with no wrong answer: it expects the only voter to serve again after a restart, which [L4](L4-old-disk-of-a-lone-voter.md) forbids. `LostVoters` replaces it.

## Replaced tests

- `Demotion.BothRecoverFromAPowerCut` required the two to serve without the demoted member, which is this bug. `Demotion.BothWaitForTheDemotedMemberAfterAPowerCut` requires that they wait, say for whom, and keep the write once one disk is trusted.
- The simulator's operator never helped a wait for a demoted member. It now does if no voter has recovered, and only on a server whose disk it has not changed. Its test tells it of the disk that it sets back.

## Attempt to break it

The [model](model-check.md) finds this bug under the old rule, and nothing under the new one for a rescue from any voter or demoted member. It broke the first version with a rescue from a leaver. With the rule on hinted servers, `Rescue.FromAMemberThatIsBeingRemoved` finds nothing.

Both replaced tests were reviewed. The first required this bug. The simulator's operator helps in just the new wait, and never vouches there for a disk that was changed.

A second review found that the demoted member's answer counted even if it had lost its disk since the rescue, and a story confirmed that. Its referrals must now answer too.
That is no help if the empty survivor has its directory from the lost servers, and the servers that were added are out of reach. The seat is then sold twice, as `LostSurvivor.DoesNotHelpTheLostServersToServeTheirOldCopies` is expected to show.

That mending was reviewed by reading only. It only adds servers that must answer, and each of them is asked, so it can cost time but no answer.

## Known issue

Servers that a rescue gave up serve their old data again if they were only cut off, or are started with `--trust-disk`, or find the survivor on an empty or older disk while the servers added since are out of reach; clients believe them. Each takes a second mistake or fault. Stop them before the rescue, and empty their disks before they start again.
