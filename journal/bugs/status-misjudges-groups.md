# `status` showed serving groups as leaderless, and gave advice that could lose writes

**Status: fixed.** Three separate mistakes in what `status` says. No group served wrongly.

## How it showed

Testers noticed these.

- With over 210 ms of round trip between the servers, reads succeeded, while `status` showed some groups with no leader, and other ones each time.
- A group's only disk with data was from before a dead member had been replaced. `status` advised `--trust-disk`, which changed nothing, and did not mention `rescue --lost`, which works.
- One of two voters was down, and the other had an empty disk. `status` said that an empty disk for the first "loses nothing". It had the only copy of 100 sales.

## Cause

A server reported a leader only while its lease was live. A lease lasts 270 ms from a heartbeat's sending, and those are 60 ms apart. With a far majority each lease ends before the next is granted, and requests just wait for that.

The note for a replica that waits for a dead server always offered the flag. It has no effect beside two empty disks. Beside a second old disk it has, and the group goes back.

The note for one of two voters never looked at the other.

## Fix

A status counts a leader whose lease ended less than two heartbeats ago. The planner's reports still need a live lease.

If all of a group's members are up, and the best of their logs still has a dead voter that the directory has dropped, every one of their disks is old or empty. `status` now says so, and advises the right volume or else `rescue --lost`.

An empty disk for one of two voters is advised only if the other has the best log, and is not known to have lost anything. A tester then lost sales by following it beside a disk that was old and looked current, so the note now names that condition.

## Cost

`status` shows a deposed leader for up to 120 ms longer. With a round trip of 270 ms or more no lease is ever live, so the group really does not serve, and `status` reports that outage.

## Tests

`FarServers.AreShownWithTheirLeadersThoughEachLeaseEndsBeforeTheNextBegins`, `Demoted.StatusDoesNotOfferToWipeTheOnlyVoterThatHasADisk`, and two more checks in `Rescue.RevivesAGroupThatWaitsForAFormerMemberWhichIsDead`.

`Demoted.StatusDoesNotOfferToTrustItsDisk` has one more check, for that condition.

## Attempt to break it

A tester attacked the latest change. The advice was right beside an empty and a sound voter. Beside a rebooted old copy it still said "loses nothing", and 100 sales were lost, so it now states its condition (read, not run). Eight tries to have the sound voter miss a promotion lost nothing in silence. The far leaders and the former member were only read.

The note states its condition; following it lost nothing beside a sound disk, and it was not given beside an empty one (one run each). Beside an old copy it still lost all 100 sales, which the condition excludes.
