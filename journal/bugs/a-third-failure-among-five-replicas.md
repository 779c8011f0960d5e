# The simulator struck a third member of a group of five

**Status: fixed.** The fault was the simulator's. The group stopped and kept its data, as [the manual](../../docs/failures.md#five-replicas) says it does.

## How it showed

In a batch of new seeds at ef5fecf1, `five-replicas` 94000003 failed with "server7:1 was never drained". Three groups said that acknowledged writes might be on no disk.

## Cause

Group 1 was demoting server1, which had been silent, when the disks of server3 and then server2 were damaged. That left four voters, two of them with bad disks, and a commit of four voters has only two copies.
The nemesis harms a second disk only while every group has five votes. But it counted the vote of a member that was leaving, though the next entry takes that away.

## Fix

`Nemesis::may_be_second_casualty` refuses while a member other than the two is being demoted. Either of the two may still be.

## Test

`SecondCasualty.NoneIsTakenWhileAThirdMemberIsBeingDemoted` fails without the fix. The seed passes, though it is a different run from that moment on.
