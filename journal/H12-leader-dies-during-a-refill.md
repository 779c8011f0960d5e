# H12: the leader dies while it refills a disk, and the group stays down

**Status: open.** No fix has been tried yet.

## How it showed

A server started with an empty disk, and its leader died during the copy. The third member held every committed entry, but the group took no write again. If the follower died instead, it did.

## Cause

The replica chooses whom to copy from only when a survey concludes, and chooses nobody if a leader answered (`Recovery::conclude_survey`). Later surveys wait for the dead leader.

## Tests

`EndlessWait.NotForAMemberThatDiedWhileADiskWasRefilled`, in `tools/sim/endless_wait_test.cc`, is expected to fail for the leader's death, and passes for the follower's.

## Known issue

If a group's leader dies while it refills a replaced disk, the group stops until that server returns. It takes two faults within the time of one copy. If the server is gone for good, run `rescue`.
