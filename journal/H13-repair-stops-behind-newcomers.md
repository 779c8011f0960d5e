# H13: repair stops for good behind stalled or distant newcomers

**Status: open.** No fix has been tried yet.

## How it showed

With two new servers whose disks hung, a server that then died was still in its groups six minutes later. And a newcomer with a round trip of 140 ms had not taken a dead server's place after two minutes of 50 writes a second.

## Cause

Copies to stalled newcomers use up all that their leader may send at once, and replacing a newcomer needs one more (`Transfers::can_send`). A learner that was not demoted is promoted only if it is within a heartbeat or two of the commit (`Leader::is_promotable`).

## Tests

Both cases of `StuckRepair`, in `tools/sim/stuck_repair_test.cc`, are expected to fail.

## Known issue

A dead server may never be replaced while two new servers have hung disks, or while its replacement is over 120 ms behind a group that takes writes. Its groups serve, but one more fault stops them. Stop the stalled servers, or add a nearer one.
