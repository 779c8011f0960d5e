# Two bad disks, of which one looks current, lose a write in silence

**Status: partly fixed.** An old copy that is put back in place with no reboot is now recognised. The rest cannot be fixed. With three copies and commits on two, a write that was on two disks is gone if both go back. The group [stops](L2-two-empty-disks-set-a-group-back.md) if it can tell.
It cannot if one of the two is an old copy that no running member can distinguish from the current disk.

## What was fixed

A review found a gap in the argument below: it speaks of the disks, but the machine's memory holds the [restart token](H10-restart-waits-for-a-dead-server.md). A token that did not match the log was just ignored.
It now says how long the log was. If a start finds a shorter one, the replicas that the token vouched for are known to be old, and with a second bad disk their group stops. That covers a file system that is rolled back to a snapshot, or files that are copied back over the old ones.

A longer log proves nothing, since a process that could keep no token may have written it. Nor does the token of a process that had not recovered, so the right volume can still follow a wrong one.
A reboot erases the token, a new directory has another, and the start that finds the old disk replaces it a moment before that verdict is on the disk. A kill in that moment is as a reboot.

The cost is eight bytes in the token. And if all of a group's disks are put back so, on purpose, it now waits for `rescue`, where it used to go back in silence.

## Why the rest cannot be fixed

Say that C is away, A and B commit a write, A loses its disk, and B reboots on a copy taken just before the write. Every byte on the three disks and in memory is then what it would be had there been no write, A had lost its disk, and B had rebooted.
That second case must serve with no operator, so the first does too. Only a fourth copy, or a counter that outlives both a reboot and a restore, could tell them apart.

| Case | Why it is the same |
|---|---|
| An old copy taken since its server last started, with a second bad disk; or all disks restored together | The argument above. An older copy is [recognised](L8-replaced-machine-and-an-empty-disk.md) if any member remembers a later start. `verify` notices if groups then [disagree](L5-damaged-copy-had-got-further.md) |
| A disk that lies about syncs, or two servers of one machine that name different machines | What was acknowledged was never on two machines' disks, and nothing in a process can see that |
| The earlier machine of one of only two voters, when the other voter loses its disk | Only that other disk knew which machine is the later |
| A copy of a running server, with its memory | The two are identical, and neither makes a start. If one does, it has the other's [restart token](H10-restart-waits-for-a-dead-server.md) |
| `--trust-disk` on an old disk, while the members that know better stay silent | The flag is the operator's word that the disk is not old. The server [asks first](trust-disk-asked-nobody.md) |
| `--trust-disk` on a disk that hung while another member was replaced, whose earlier machine runs on | The disk never stored which machine is the later, and the member that did is silent. The model finds this |

## Tests

`GoingBack.AnOldCopyThatIsPutBackWithNoRebootIsRecognised` is the story that used to be expected to fail. `GoingBack.AnOldCopyThatLooksCurrentAndAnEmptyDiskLoseAWrite` adds the reboot, and still is.

## Replaced tests

`OneGroupRestored.*` and `SourceRestored.*` need old disks that no token gives away, so their servers now lose their power where they were killed. Their checks are the same.

## Attempt to break it

A tester attacked the latest change. 196 quick kills under load, 93 on disks that filled, made no sound disk look old. Three disks put back in place stopped the cluster, also after a reboot, and `rescue` ended that. A log that was damaged, and then refilled by a level 0 program, was once called old at the next upgrade, with no harm. The changed tests were read, and check the same; none then restored a whole group with no reboot. `GoingBack.AWholeGroupThatIsPutBackWithNoRebootStopsUntilARescue` now does.

## The argument, checked again

It compares two runs by every byte on the group's disks and in its servers' memories. It leaves out whatever *else* saw the write, so each such witness was considered:

| Witness | Why it ends nothing |
|---|---|
| A server outside the group, told of the log's end now and then | It catches only what is older than its last report, and a cluster of three has no outsider |
| The same, waited for at each commit | That is a fourth replica |
| The client that got the acknowledgement | It protects only that client, which may have ended. It would also be locked out after a deliberate restore |
| Other groups | They see only moves, and [are now asked](disks-of-different-ages.md) |
| The wall clock, since an old copy's last write is long ago | An idle group, or a long outage, looks the same. A copy that is a second old is enough |

So the argument holds for three copies, and the guarantees state it as a condition: at most one of a group's disks goes back unnoticed.
