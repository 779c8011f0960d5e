# Some groups wait for the operator although two of their three servers are up

**Status: cannot be fixed.** Not with three copies. These waits break the promise that a majority serves, as the audit before this round and each check of the promises found.

Some groups stop although two members are up with everything that was committed. For each such wait that is left, there is a second run which gives those two the same disks, memory and messages, and in which serving would lose a write or sell a seat twice.
They must do the same in both runs, and the project ranks a right answer above service. So they wait, `status` says for whom, and the operator, who can tell the runs apart, ends the wait.

In each row C is silent.

| The wait | The run that looks the same | What ends it |
|---|---|---|
| B reboots before C has been demoted, or all reboot | B and C committed a write without A, and B's disk was then restored from just before it | C, or `--trust-disk` |
| B is empty before C has been demoted | B and C committed a write without A | C, or `rescue` |
| A and B both restart, even with [restart tokens](H10-restart-waits-for-a-dead-server.md), or one of them empty. C may be a demoted member | While both were stopped, the group was [rescued from C](L13-lost-servers-serve-after-a-rescue.md), which has sold a seat | C, or `--trust-disk` |
| The only voter restarts, even with its token | While it was stopped, a server that was lost earlier returned, and the group was rescued from that. With no token, also [an old disk](L4-old-disk-of-a-lone-voter.md) | `--trust-disk`, or `rescue` |
| A member is empty, B reboots, and C is a leaver or a newcomer that the directory names | The group has moved to C and others. A was removed while it was down, B's disk is old, and the empty server has deleted the replica that could have said so | C, or `--trust-disk` |
| B hears of a later process at its address while A, the other voter, is rebooting | That process committed a write with A, and A's disk is old | [A restart of B](H4-superseded-and-recovering-wait-for-each-other.md), or the other machine |

With no reboot, the first and the last two end by themselves, since B's or A's token rules the second run out.

## Why a token cannot end the third and the fourth

A token shows that a disk is current, and not what happened while its process was down. It could hold the time too, and a rescue could be made to last longer than a restart that counts as brief.
But a service manager restarts a killed server within seconds, so servers that were stopped for a rescue, and are cut off from it, would then serve beside it. Today they wait.

## What would end them

Four copies, with quorums of three, would end those that guard against an old disk. Any two quorums then share two members, of which one is sound. That needs a fourth failure domain, a third more disk, and a third sync for each write.
No number of copies ends the third and the fourth, for as long as a rescue may carry on from one of them.

## Tests

`Blackout.TwoOfThreeServeIfTheThirdNeverReturns` is the first row, and is expected to fail. `Leaver.OneThatIsDeadIsWaitedFor…` shows the fifth.

## Known issue

If a server reboots or loses its disk within about 5 s of another's death, or both others restart together while it is dead, as after a power cut from which one server does not return, the groups that they share stop.
So may a group whose dead member is still being replaced, if another reboots while a third is empty; [one restart alone no longer does](a-dead-member-that-is-being-replaced.md). No data is lost, and `status` says for whom they wait. Bring that server back, or start the others with `--trust-disk` if their disks are their own and current.
