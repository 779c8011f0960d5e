# L2: two servers that start empty set their groups back in silence

**Status: fixed.** A survey no longer ends while two of the group's voters are known to have lost entries. The group stops, and `status` names the two servers.
One of their disks coming back ends the stop with no loss. Otherwise `roamtree rescue`, with no `--lost`, carries on from the best copy.

## How it showed

One server was down while 50 inserts were confirmed. The other two then started without their volumes. `status` said healthy, a seat was sold twice, and the volumes were overwritten when they returned.

## Cause

A recovering replica counted an empty voter's answer like any other. Recovery is safe for one bad disk at a time, and nothing checked for a second, although an empty replica knows that it is empty.

## Fix

`Survey::may_lack_commits`. A committed entry was on two disks, so the best log holds it unless two voters have lost entries. That covers every way of being not established: an empty disk, a hole in the log,
a store older than its log, a foreign log, a superseded process. Founding is exempt, but only until the first election, and only for a server whose directory says that the group is not founded.
A leader's word is no exception, since its lease rests on its clock. Where a leader's word does count, in sparing an empty replica the other hinted servers, a quorum must now have confirmed it since the question.
Servers with older programs do not keep this rule, so it holds once the upgrade is complete.

## Cost

A group that used to carry on after two such faults now needs an operator, also when the third copy happens to hold everything, which nobody can tell. A founder that has never caught up counts as one of the two. In seed 1480 that stopped a new group after one lost disk, so the planner now drops a group that is not founded, and so holds nothing, after 30 s with all its members up and no leader. In a cluster whose group 0 has been rescued, it takes a rescue.
`status --json` has a new field, `may_lack_commits`. No format changes.

## Tests

`GoingBack.TwoServersWithoutTheirVolumesWaitForThem` and `GoingBack.TwoLostDisksNeedARescue` both fail on 2d7bd97, where the group serves. `NewGroup.*` holds two cases that the random runs found in the first version of the fix. On real processes, the keys are refused, and are all there once the volumes are back.

## Replaced tests

- `OldDisk.EmptyOnesNeverFoundAGroupThatOneMemberRemembers` required a leader after two disks were wiped, which is this bug. It now requires that there is none, that the empty replicas found nothing, and that the write survives once one disk is back.
- The random runs allow one bad disk at a time, but in seed 2848 an unreadable sector, harmless at one start, made a log count as damaged at the next, while another disk was being refilled. The group stopped, as it must with two such disks. Such sectors now become readable again before another disk goes bad.
- The planted bug `skip-sync` was missed in 2,000 runs: its groups now stop instead of answering wrongly, and a cluster that stays down does not count as a catch. That rule is unchanged.
  A run that has already failed with such a stop now rescues the groups and reads every key, so the checker sees the acknowledged writes that are gone. It then shows in 11 runs of 96. No run that passes is affected.
  The history is checked before that rescue too, and what shows only after it counts as a catch for no other planted bug.
- `Founding.TakesTheCallersWordAndEveryFounder` let one founder's word found a group on two servers that had been told that it exists already. That is this bug with a stale directory. All three now get the word; the checks are the same.

## Attempt to break it

- The [model](../model-check.md) finds this bug under the old rule, and nothing under the new one with two empty or damaged disks, a change and an election.
- `two-bad-disks` in the simulator failed 4 of 30 seeds before the fix, two of them with wrong answers. After it, 260 seeds gave no wrong answer. In one, seed 214, a rescue said that it was done but never revived three groups that had elected a leader before the directory called them founded. That was mended, and 130 seeds and that one then passed.
- By reading, a group can still be founded again if the only directory left is from before its founding, and no survivor has seen its first election.

Both replaced tests were reviewed. The old ones required this bug, and the new ones check as much.

The change for seed 2848 was reviewed later, by reading the code and that seed's trace. It hides no lost data: a simulated sector heals when it is written, so one that held no entry at one start holds none at the next.
For the same reason the second start's verdict was a false alarm, and the stop could have been avoided. So the change does hide a lesser bug from the random runs, which [now has a test of its own](L3-read-error-erases-a-segment.md#known-issue).

The later mendings were also read. A leader says that it leads only after a quorum has echoed a stamp from after the question, and a survey repeats its question, so that costs a heartbeat.
The stricter check of a shared vote refuses no membership that a leader makes. A rescue now freezes every group that it has chosen a copy for.

The fix for seed 1480 was reviewed by reading only. It changes the system and not the random runs, and its story keeps the earlier case. It can lose no rows, since neither the data's balancer nor the offers name a group that is not founded.
A rescue that is combining such a group's copies at the moment when the planner drops it may wait in vain, and have to be run again. That was not run.
