# F31: replicas differ after a start from snapshots of before a growth

**Status: fixed.** A group whose voters have gone back to snapshots elects a leader in a term that it has used before.
So each term now has an ID, the hash of a first entry that holds a random number, and logs match only if their IDs do (`raft/term_history.h`).
A replica keeps the last entry that it knows to be committed on its disk, and gives it up for no other.
If its leader lacks that entry, the replica goes to `orphans` and is refilled. With no leader, the group may wait for a rescue.
It needs no feature level, and costs 9 bytes an append, about 20 a log record, and up to 5 KiB a checkpoint.

**Found by** a tester of founding and members. Three servers went back to snapshots from before a fourth was added, and the fourth kept its disk. After `rescue`, `status` said healthy, but in about half the tries `verify` said that a replica on the fourth differed from its peers.

## Cause

The script was run on a build that logged the term, index and hash of each entry that it opened or applied. `verify` named group 8, which had no rescue's term in its log:

| | Entries 1 to 5 | The next term | Entry 7 | Entry 12 | Entry 16 | Entry 17 |
|---|---|---|---|---|---|---|
| The first history | In the snapshots | 3 | `18eb` | A command | `8111` | |
| The three, after the snapshots | The same | 3 again | `c359` | A membership | `919e` | `dbb9` |
| The fourth, after that | The same | 3 | `18eb` | The command | `8111` | `dbb9` |

1. The three recovered from each other within 0.4 s, and elected a leader in term 3. By reading, they need no answer from the fourth, which neither their logs nor their old directory names (`Survey::missing`), and its questions do not raise their terms.
2. That leader began to move the group to the fourth again. The fourth still had a checkpoint at entry 10, and entries 11 to 16, all of term 3.
3. `merge` in `raft/entries.cc` compares only terms and indexes, so it found a match, and skipped the leader's entries. As the leader's commit passed 11 to 16, the fourth applied its own, and from 17 the leader's.

So that replica acknowledges entries that it does not hold, and becomes a voter. If it led, it would serve the wrong rows; no run has yet shown such a read.

## Fix

The missing invariant: **an entry's name stands for one log, even across a start from old disks.** Each place that took a position for such a name now takes the ID too.

| Place | Without the ID |
|---|---|
| Appends, copies, and the entries that come with a snapshot | One history's entries followed the other's |
| A snapshot for a member that is behind | It overwrote the only copy of the forgotten sales |
| The log beside a snapshot, at its installation or at a start | The other history's entries stayed after it |
| A vote | A candidate with a longer log of the other history won |
| Deleting a former replica, a quarantined one, or one that is in the way | It counted as replaced once the group had got as far |

The one who would overwrite does the judging, since it has the longer log. So messages carry one entry's name, and the list of terms stays in the checkpoint.
An offer of a snapshot names the process that it is for, since the next one at that address may have another disk.

An unknown ID contradicts nothing, and older programs skip the data of a leader's first entry. So the check also works in a cluster that is held at level 7, or whose restored directory is of that level.

**Cost in availability.** If all members restart with disks of two histories, and most would have to copy from the other history, the group now waits for `rescue`. It used to serve a mixture.

## Tests

`ForkedGroup.*` returns a shorter or a longer forgotten history to a group with or without a leader, with and without checkpoints. `ForkedByGrowth.*` has the tester's steps, with one or two newcomers that start early or late. `TermHistory.*` covers the log.
The tester's script found no replicas that differ in 18 tries.

The first version left the committed entry out of requests for a copy, and the story with no leader caught a snapshot that overwrote two replicas.

## What it does not do

- The group that went back carries on, and a rescue does not put the orphan's newer rows into it.
- A replica is overwritten, and not kept, if the leader's checkpoint no longer remembers its term, or if only entries differ whose commit it had not yet recorded. The replicas agree all the same.
- A term that began before an older program's checkpoint has no ID there. Nor is a copy of a running leader, with its memory, told from the original.
- The model in `tools/model` has no term IDs. Within its limits on old disks no group forks.

## Smaller changes that would not do

These were judged by reading.

- **Take the term from any question, or wait for the members in the newest directory.** Either only narrows the race: the fourth may be down until after the election ([F10](F10-disks-of-different-ages-and-unnamed-stores.md)).
- **Compare the data in `merge`.** The histories may part below the follower's checkpoint, as they did here, or the leader may begin to send after the entries that differ.
- **Let `rescue` begin a new era in every group.** The leader can add the fourth before any rescue.
- **Skip a random number of terms after a cold start.** An era has room for only 2^31, and a leader could not tell a compacted prefix of its own log from another history.
