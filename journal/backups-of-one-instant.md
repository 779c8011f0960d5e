# Backups of one instant, a folder of them, and a standby

**A backup is a list of sorted patches, in the order in which they were read, and a restore merges them.** The scan's answers are stored as they come. Changes are held in memory until their [mark](marks.md) is complete, so no label is ever stored.
`backup --follow` writes one immutable file for each instant, and merges its own files into a new whole one now and then, at no cost to the cluster.
A standby is fed those files with ordinary loads, and its group 0 records how far it has got. That record fences a second feeder, and gives the lag even when every feeder is dead.
FIGURES
The follower's folder must be in the standby's region, since a takeover reads it.

## The problem

A backup was one scan, at 330,000 rows a second. One that was taken during a sale restored 3,333 of 4,668 paid orders without their seats. Nothing could undo a bad deploy, or survive the loss of a region.

## The file

These were judged by argument. Only the last was built.

| Option | Why not |
|---|---|
| Store the scan, and keep the changes in memory until the restore | Eleven minutes of changes at the peak are some 400 million |
| Merge at the end of the backup, into the old sorted format | Old releases could read it. But it needs twice the disk, and `backup -` could no longer stream into a pipe |
| Store each change with its label, and let the restore choose | No mark would ever be given up for want of memory. But a cluster that goes back to old disks repeats its labels, and rows that were scanned again have none. "An instant is a prefix of the patches" needs no such care |
| Let the restore apply the patches in order, with no merge | `--dry-run`, `--replace`, the check for keys and `dump` all need the rows in order. And a restore could no longer leave a later write alone |
| **Sorted patches, merged when read** | Chosen. Old backups are read as patches too, so there is one way to restore |

An erased key is a row that ended in 1970, so a run of changes is plain packed rows, and needed no new parser.

**Carrying on.** The first plan was to store the token from just before the mark, and read some changes twice. That is wrong if a rescue takes the cluster back to between that token and the mark: the token is still good, and the folder keeps changes that the cluster has lost, for ever.
So the token is the reader's true place, and the changes between the instant and that place are stored as *later patches*.

**One key's labels can fall across a mark after all.** A pinned row may be retimed, by a move or a shift of holds, after the mark, and then be written by a decision from before it. Applied by label, the retiming would undo the write. It is dropped.

## The folder

A day is 43,000 files, and a restore holds 32 KiB of each that overlaps. So a new whole file is needed now and then. Scanning the cluster again would cost it, leave a gap in the instants, and break the standby's chain of changes. Merging the folder's own files does none of that.

## The standby

| Where it notes its place | Why not |
|---|---|
| In the folder | Two standbys may share one, or it may be a read-only copy |
| In a row | Users own every key |
| In the groups' lists of unfinished restores | Those do not move with keys. A stale entry could come back after a takeover, and let old changes overwrite new sales |
| **In group 0, changed only from a stated value** | Chosen |

The design had each instant stored whole in the standby before any of it was applied, in case the folder was lost with the first region. That would write everything twice. A folder in the standby's region is the same thing, and the follower reads from afar as well as from near.
The record names the instant that is being applied, so a takeover from a copy that lacks it is refused.

A range that the follower had to copy afresh was at first erased at the standby, and loaded again. After a long stop that emptied the whole standby. It is now compared, and only differences are written.

## Measured

