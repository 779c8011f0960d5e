# Backups of one instant, a folder of them, and a standby

**A backup is a list of sorted patches, in the order in which they were read, and a restore merges them.** The scan's answers are stored as they come. Changes are held in memory until their [mark](marks.md) is complete, so no label is ever stored.
`backup --follow` writes one immutable file for each instant, and merges its own files into a new whole one now and then, at no cost to the cluster.
A standby is fed those files with ordinary loads, and its group 0 records how far it has got. [A fence](measurements/attempts-to-break-the-stream.md) keeps earlier feeders out. That record gives the lag even when every feeder is dead.
On one machine a backup copies 8 million rows a second, with no effect on `onsale` that could be measured.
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

**How many parts to copy at once.** Eight servers shared 15 cores with the clients, and held 20 million rows, while `onsale` ran at 400,000 a second. Each row is two runs of 2 s on a machine that was otherwise busy.

| Parts at once | Million rows a second | Writes' p50 (ms) | Writes' p99 (ms) |
|---|---|---|---|
| No backup | | 2.8 | 6.6 to 7.0 |
| 1 | 2.1 | 2.9 to 3.1 | 6.4 to 7.5 |
| 2 | 4.3 | 3.0 to 3.1 | 6.8 to 7.4 |
| **4** | 8 | 3.0 | 6.6 to 7.4 |
| 16 | 22 | 3.5 to 3.8 | 9.1 to 10.0 |

So it is a third of the servers, from 4 to 16. With 16, twelve servers gave 100 million rows in 8.8 and 12.6 s beside 700,000 operations a second, but the writes' p99 rose from between 6 and 10 ms to 19. That was not run again with 4.

**Following** at that load cost the servers 14.6 and 14.9 µs an operation, against 15.1 without. The writes' p99 was 8.5 and 11.6 ms, on a host that was taking time from the machine. On a fleet at 1.5 million a second, a mark every 2 s did not show in the p99.

**The standby,** with 8 million rows and 350,000 operations a second, held each instant 0.4 to 0.5 s after its time. Its first restore ran at 1.2 million rows a second. Four servers had not restored 100 million rows after 130 s, so no takeover was timed at that size.

## What the simulator found

- The dates of request IDs were first asked of every branch, for every instant. Overloaded servers never answered them all, and a fleet has 21,000 branches. A slice takes its group's dates along, so one key of each group is enough.
- A client with a timeout of 100 ms gave up mark after mark while a link was cut. A capture now allows each call 4 s more.
- Random faults hardly test the cut. Three planted bugs each survived 128 seeds, probably because all the cuts of a mark are within milliseconds. Each now has an exact schedule, and some seeds lose half of the news of a flip.
