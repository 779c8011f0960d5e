# H10: a process that restarts just after another server died waits for it for good

**Status: fixed.** A *restart token* in the machine's memory shows that a disk is as its last process left it. Such a replica does without a silent member after 3 s, if the third has not restarted.
After a reboot, or if all the voters have restarted, the wait remains: [safety needs it](waits-that-safety-needs.md).

## How it showed

Found by the audit before this round. One of three servers lost its power. Half a second later another's process was killed and started again. Two were up with their own disks, and no write was taken.

## Cause

A replica could not tell its disk from an old copy, so after each start it needed an answer from every other voter. The dead server had not been demoted yet, and now could not be.

## Fix

Before any message leaves, a server writes to [a file on tmpfs](../../docs/formats/data-directory.md#the-restart-token) the checksum of its log, which covers the log's whole history, and the groups whose replicas have recovered.
A start that finds that very log has forgotten nothing in those groups. An old copy has another checksum, a copy in another place has another file, and a reboot leaves none.

The first idea was to treat such a restart as a pause, and skip recovery. That is wrong. A rescue asks only that the lost servers be stopped, and two that were merely killed would come back as a majority of their old era.
It would also believe a virtual machine that was set back to a snapshot with its memory, however many members knew better.

So the replica recovers as ever, with a new generation, and while all answer the token changes nothing. It stands in only for members that stay silent, and on these terms.

| Term | Why |
|---|---|
| The rest of a quorum, and one voter at least, has answered and is not recovering | A rescue leaves no such *witness* in the old era, [now that it sets the other copies aside](a-rescue-leaves-an-old-copy-running.md) |
| No answer and no log names a later claim to the address | The machine may have been replaced. Membership entries now carry the claims, so that a voter which was demoted at the time knows them too |
| The last process had recovered, or was itself recovering with a token | A start on an old disk, killed at once, must not launder that disk |
| The node store is no older than the log says | The checksum covers only the log, which gives up the entries that a checkpoint holds. So [each checkpoint is logged](a-token-vouched-for-an-old-node-store.md) |
| The last process gave no answer that its disk had yet to store | It would have forgotten which of two machines is the later, and counted on asking everybody again |
| The cluster is at feature level 3 | Older programs make no claims |

## Cost

A small write to tmpfs as each batch of the log begins and ends, a page of memory for each data directory, and up to about 500 bytes in each membership entry. The systemd unit keeps `/run/roamtree` across restarts. A new container has a new `/dev/shm`, and so starts as after a reboot.

One more thing is trusted. A virtual machine that is set back to a snapshot *with its memory* has a good token for an old disk. That matters only if its server has made no start since the snapshot, which makes it a [copy of a running server](two-bad-disks-that-look-current.md).

## Tests

`EndlessWait.NotForAProcessThatRestartsJustAfterAnotherServerDied` and `test_a_restart_with_no_reboot_does_not_wait` fail without the fix.
`RestartToken.*` and `NoReboot.*` have a case for each term, and `test_a_copy_that_is_restored_with_no_reboot_still_waits` sets real files back.

[The model](../model-check.md#restart-tokens-and-a-joiner-that-stands) has tokens, and loses a write without any one of the terms that it can express. The Raft layer's chaos test kills processes with tokens, among twins.
In the simulator a kill keeps the token and a power cut loses it, a new fault kills a server beside a silent one, and the operator no longer helps where a token should do.

## Replaced tests

- `test_trusting_a_disk_ends_the_wait` required a killed server to wait, which is this bug. It now takes the token away, as a reboot would. Its checks are the same.
- `Demotion.EndsWithinThreeBeatsOfTheMembersReturn` compares whole memberships, and now leaves out the claims as it did the generations.

## Attempt to break it

A tester of the core [found a loss](a-token-vouched-for-an-old-node-store.md), and another [a lost token](a-kill-loses-the-restart-token.md). Both are fixed. Apart from those, 45 rounds of restarts beside a silent member, 18 swaps of the data directory and four replaced machines lost nothing.
That tester read the replaced tests, and found them as strict. Two unchanged tests had become weaker through the token, as mutants showed: `ForeignFiles.NobodyCanVouchForAnotherServersLog` and `Demoted.StatusDoesNotOfferToTrustItsDisk`. Both were tightened as the tester advised.
