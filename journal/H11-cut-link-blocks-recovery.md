# H11: one cut link keeps a restarted replica from ever counting

**Status: open.** No fix has been tried yet.

## How it showed

After a power cut to all three servers, with one link down, nothing was served though all were up. And a follower that restarted behind a cut link to the other follower never counted, so that the other's later death stopped the group.

## Cause

A recovering replica needs an answer from every other voter, and asks each only directly (`Survey::ask`).

## Tests

`EndlessWait.NotForOneCutLinkAfterAPowerCut` and `NotForAReplicaThatRestartedBehindACutLink`, in `tools/sim/endless_wait_test.cc`, are expected to fail.

## Known issue

A server that restarts while its link to another member is cut does not vote in their groups until the link is back, so one more fault or restart stops them. No data is lost. Mend the link.
