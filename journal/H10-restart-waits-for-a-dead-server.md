# H10: a process that restarts just after another server died waits for it for good

**Status: open.** No fix has been tried yet.

## How it showed

One of three servers lost its power. Half a second later another's process was killed and started again. Two were up with their own disks, and no write was taken.

## Cause

A replica cannot tell its disk from an old copy, so after each start it needs an answer from every other voter. The dead server had not been demoted yet, and now cannot be.

## Tests

`EndlessWait.NotForAProcessThatRestartsJustAfterAnotherServerDied`, in `tools/sim/endless_wait_test.cc`, is expected to fail.

## Known issue

If a server restarts within about 5 s of another's death, the groups that they share stop until the dead one returns. No data is lost. If the restarted server's disk is its own and current, start it with `--trust-disk`.
