# F31: replicas differ after a start from snapshots of before a growth

**Status: open. The cause is traced, and no fix has been built.**
A group whose voters have all gone back to snapshots elects a leader in a term that it has used before.
Raft takes entries of one term and index to be the same, so a replica of the forgotten history passes for one of the new.
The rescue is not the cause. A fix must change elections or the log's format, which needs a feature level and the model's check.
The script is in `tests/open_bugs/F31`.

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

## A design for the fix

The missing invariant: **one term and index name one entry, even across a start from old disks.**

1. After a cold start, the first candidate does not take the next term, but a later one that is drawn as a generation is: above a floor from the time, with a random step. Logs of the two histories then conflict. A term has only 32 bits in an era, so the floor and the step must be sized for that. The exact way is a random number in each term's first entry, which appends and checkpoints carry beside the term, but that changes both formats.
2. A follower whose *committed* entries conflict with its leader's must move its replica to `orphans`, and be refilled. Today it only refuses such an append. Its rows may be the only copies of sales, so it must not be overwritten by a snapshot either.
3. So must a replica whose log names it as a voter, when a leader that never had it adds it. After a restart it does not know how much of its log was committed.

The test is a story in the simulator with this script's steps, and another in which the fourth starts only after the election.

## Smaller changes that would not do

These were judged by reading.

- **Take the term from any question, or wait for the members in the newest directory.** Either only narrows the race: the fourth may be down until after the election ([F10](F10-disks-of-different-ages-and-unnamed-stores.md)).
- **Compare the data in `merge`.** The histories may part below the follower's checkpoint, as they did here, or the leader may begin to send after the entries that differ.
- **Let `rescue` begin a new era in every group.** The leader can add the fourth before any rescue.
