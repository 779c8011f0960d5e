# After two bad disks a group waited for a server that had left, and `rescue` found nothing to do

**Status: fixed.** `status` now says that such a group may lack commits, so `rescue` revives it.

## How it showed

Found by the simulator, in seed 137 of `two-bad-disks` at f7a7556. All three members were "catching up" for good, and the operator had no way out.

## Cause

The only sound disk was from before a member was replaced. So all waited for that former member's answer before they could tell that commits were missing. It was up, but had deleted its replica, and never answered.

## Fix

The replicas wait as before, which is safe. The survey sees what they cannot: that the best log has a voter which the directory does not name, and which holds no replica.

## Cost

None.

## Tests

`StatusTest.SaysThatAGroupHasStoppedIfItsBestLogNamesAServerThatHasLeft` fails without the fix. The seed passes on that commit with this fix added.

## Attempt to break it

A tester reproduced it on real processes, where one rescue now ends it. But if the former member had died, `rescue --lost` did not count it, since the directory no longer named it for the group.
That is mended (`Rescue.RevivesAGroupThatWaitsForAFormerMemberWhichIsDead`).
