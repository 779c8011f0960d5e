# Two bad disks, of which one looks current, lose a write in silence

**Status: cannot be fixed.** With three copies and commits on two, a write that was on two disks is gone if both go back. The group [stops](L2-two-empty-disks-set-a-group-back.md) if it can tell.
It cannot if one of the two is an old copy that no running member can distinguish from the current disk.

## Why no fix is possible

Say that C is away, A and B commit a write, A loses its disk, and B is restored from a copy taken just before the write. Every byte on the three disks is then what it would be had there been no write, and A alone had lost its disk.
That second case must serve with no operator, so the first does too. Only a fourth copy, or a counter kept outside the three machines, could tell them apart.

| Case | Why it is the same |
|---|---|
| An old copy taken since its server last started, with a second bad disk; or all disks restored together | The argument above. An older copy is [recognised](L8-replaced-machine-and-an-empty-disk.md) if any member remembers a later start. `verify` notices if groups then [disagree](L5-damaged-copy-had-got-further.md) |
| A disk that lies about syncs, or two servers of one machine that name different machines | What was acknowledged was never on two machines' disks, and nothing in a process can see that |
| The earlier machine of one of only two voters, when the other voter loses its disk | Only that other disk knew which machine is the later |
| A copy of a running server, with its memory | The two are identical, and neither makes a start. If one does, it has the other's [restart token](H10-restart-waits-for-a-dead-server.md) |
| `--trust-disk` on an old disk, while the members that know better stay silent | The flag is the operator's word that the disk is not old. The server [asks first](trust-disk-asked-nobody.md) |
| `--trust-disk` on a disk that hung while another member was replaced, whose earlier machine runs on | The disk never stored which machine is the later, and the member that did is silent. The model finds this |

## Tests

`GoingBack.AnOldCopyThatLooksCurrentAndAnEmptyDiskLoseAWrite` is expected to fail.

## Known issue

If one of a group's disks is restored from a copy taken since its server last started, while a second is lost or restored too, writes that were only on those two are gone and nothing reports it. A disk that lies about syncs, a clone of a running server, and `--trust-disk` on an old copy beside a silent member can do the same. Replace or restore one disk at a time, and wait for `healthy`.
