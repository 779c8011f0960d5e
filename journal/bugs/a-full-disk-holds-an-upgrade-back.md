# One full disk kept groups at the old feature level, and moving keys were not served

**Status: fixed.** A home logs any level that its server has heard of, whether or not that could be saved: see [the oldest program](../oldest-program.md). The rest of this entry is about the first, partial fix.

## How it showed

Found by a review, and then shown on real processes. Another program filled the disk of one of three servers during an upgrade from 0.3.0. The four groups that it led stayed at level 2, while the others rose to 3.
A slice that was then moved to one of them stayed sealed, and a load stopped at its keys. Every group had risen within 2 s of there being room.
A tester found that after an upgrade from level 0, `backup` then failed, or left out the dates of request IDs.

## Cause

A server must save its identity before it uses a higher level, so that older programs refuse its disk. On a full disk it [overwrites one copy while the other is sound](disks-filled-by-another-program.md). Older programs keep only one copy, and the new one wrote the second only when the directory changed.
A group takes no slice from a group of a higher level, and cannot refuse it either, since the difference normally lasts a moment.

## Fix

A server whose identity is of an older level saves it again as soon as it has started, with both copies ([`gossip.cc`](../../src/control/gossip.cc)). The level in it stays the same, so the server can still go back.

## What is left

If there is no room even then, the only copy would have to be overwritten, and a crash could leave the server with no record of its cluster or of rescues. So it waits.
Such a server holds no room for its log either. In one run under a load, it soon lost its groups to the others, and the load ended well.

## Cost

One more save of the identity at each start, until the cluster has the newest level. No format changes.

## Tests

`test_a_disk_that_fills_during_an_upgrade_holds_no_group_back` fails without the fix. `FeatureLevelStory.KnownIssueADiskThatWasFullBeforehandHoldsNoGroupBack` is expected to fail, and shows that the wait ends by itself once there is room.

## Attempt to break it

The two changed tests were read. That of a full disk keeps its case, asks for a more exact message and adds a second case. That of backups deletes the spare copy to keep its fault, and checks the same.

## The end of it

`FeatureLevelStory.ADiskThatWasFullBeforehandHoldsNoGroupBack` now expects every group to rise, and `test_a_full_disk_holds_no_group_back_and_spoils_no_backup` does so with the data of each earlier release.
A server that has no room even for its identity's first spare copy exits with code 5, and says to make room: it could not mark its disk against older programs (`FullDiskAtAnUpgrade.*`).
