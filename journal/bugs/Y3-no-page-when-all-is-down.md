# Y3: no alert paged when every server was down, and none fired for a dead standby

**Status: fixed.** Two alerts page for what is missing, and every job whose name begins with `roamtree` is watched.

## How it showed

A tester who followed the manual killed all three servers beside a real Prometheus. There were tickets, and no page. A dead standby raised nothing.

## Cause

Every page read a series that only a live server gives. The one rule on `up` matched a single job's name.

## Fix

`RoamtreeClusterDown` pages when no server of a job answers. `RoamtreeGroupsMissing` pages when all members of a group are down in a larger cluster.
It compares the groups that are reported with the gauge `roamtree_cluster_groups`. To look back at earlier series instead would page for a retired group, and would end by itself.

## Test

Two cases in `examples/prometheus/alerts_test.yml` fire the new rules, each beside a near miss. Both of the tester's scripts pass.
