# Deleted data gives its disk back

A store punches holes over LMDB's free pages, at most 1,024 holes and 64 MiB in a second.
It does so when its unused room exceeds half its data, plus what its last two checkpoints wrote. On a disk that is short it keeps only the latter.
That needs no room, moves no data, changes no format, and is nothing that replicas apply.
A store's unused pages no longer count as room to grow.

## The problem

LMDB never shortens a file. Four servers were filled until writes were refused, and 95% of the keys were deleted. The `nodes` folders stayed at 370 MiB for 18 MiB of data, so no copy fitted, and a lost server was never repaired.
And a store that had unused pages was allowed to grow into the reserve. Large values need adjacent pages, found none, and used the reserve up. The cluster then refused every write, even with no keys.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Rewrite the file beside itself | It needs room for the live data, just when there is none. Checkpoints must wait for it, or be written twice |
| Drop the replica and copy it back | The group has one copy fewer meanwhile, on every server in turn |
| Move the pages at the end forward, and truncate | LMDB chooses the pages, and never lowers its last one. It would mean writing its private structures |
| **Punch holes** | The file's length stays, so `ls` misleads. LMDB takes its oldest free pages first, so later checkpoints fill holes and make new ones |

The list of free pages comes from the audit, which checks it first. A pass begins by repeating the last commit, so that the commit before the last, which a salvage can use, needs none of them. It waits for the reads that began earlier.
A node that a wrong list had zeroed would fail its fingerprint, as one does that LMDB overwrites for the same reason.

## Figures

| Case, on tmpfs | MiB free when full | After the deletes |
|---|---|---|
| Four disks of 600 MiB, 95% deleted, 35 s later | 53 to 80 | 381 to 399, and a lost server is repaired |
| Three of 800 MiB, large values over scattered deletes, then all deleted | 77 to 93 | 589 to 605 |

With holes alone, the second case still went down to 19 MiB, and one server ended at 0 and stayed there. Three further changes ended that, and were not measured apart: unused pages stopped counting as room,
a short disk takes back all of them, and so does it with whatever a failed checkpoint wrote beyond the last page.

What punching does to the latency of the log's syncs on ext4 or XFS has not been measured.
