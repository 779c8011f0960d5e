# After two bad disks during a move, a group stopped and `rescue` found nothing to rescue

**Status: open.** No answer was wrong, but the group's keys were not served again. It was found too late to be traced, and no fix was tried.

## How it showed

Found by the simulator: seed 81000058 of `two-bad-disks`, one of 800 new seeds of that kind. Commit 58e44b2 fails it too. It has not been seen on real processes.

A replica of group 1 had just moved from one server to another, and the first had deleted its copy. In that instant the newcomer's node store was damaged, and a second member lost its disk. Partitions and two power cuts to all followed.
Over two minutes after the last fault, all three members were still "catching up". `status` advised checking the network, and `rescue` answered that no group had lost its majority.

## Cause

Not traced. `rescue` revives a group only if a member is named as lost, or the members report that the group needs a salvage or may lack commits ([`rescue_task.cc`](../src/admin/rescue_task.cc)). None reported that.
They may be waiting for the server that deleted its replica, but that is a guess.

## Tests

`sim_known_issue_nothing_to_rescue` runs that seed, and expects this failure.

## Known issue

If two of a group's disks are lost or damaged just as one of its replicas has moved, the group may stop with every member "catching up", while `rescue` says that there is nothing to rescue. That was seen once in 800 simulated runs with two bad disks. No answer is wrong, but no remedy has been tested. Keep the data directories. `rescue` may proceed if the member with the empty disk is stopped and named with `--lost`; otherwise restore a backup.
