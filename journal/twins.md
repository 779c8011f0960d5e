# Two machines at one address

**Decision.** A member is an address and a *generation*. Every start of a replica draws a higher generation, and those whom it asks store that before they answer.
From then on they ignore earlier generations, and tell their senders so. The surveys that [every start makes anyway](old-disks.md) are thus the fence, and need no leader.
A process that learns that it is superseded answers nobody, and recovers afresh once no other member is recovering.
Disk identities in the membership were refused: a clone has the same identity, and a replacement would need a commit.
The price is two syncs at each start, and that a voter with a hung disk holds up another's restart as a dead one does.

## The problem

A `PeerId` is the hash of an address, so that a server is still itself with an empty disk. [Recovery](old-disks.md) makes that safe, but its argument assumes that what
was there before has *stopped*. A machine that is given up for dead may only be frozen or unplugged. Call it the *twin* of its replacement.

On real processes: A is unplugged and replaced, and `status` says healthy. C is cut off, and Alice buys a seat on the word of B and the replacement. Then the old A is plugged
in beside C. Neither has restarted, so neither asks anybody. They elect a leader and sell the seat to Bob. The simulator could not have found it, since its network had one host for each address.

## Options

These were judged by argument.

| Option | Why not |
|---|---|
| **A disk identity in the membership**, with a replacement as a change of members, as in etcd and Kafka's KRaft | A cloned or restored image has the identity of the original, and that is how virtual machines are replaced. And a change of members needs a commit. With [one member demoted](demotion.md) and another wiped there is none |
| **Log each start**, and count a member only from that entry on | It covers clones, but after a power cut to all nobody may vote until an entry is committed |
| **Fence by term:** the replacement forces an election | The twin takes up the new term like any follower |
| **A random token for each start**, where the last to ask wins | Two machines that start together can each be last at one member, and each then has a majority. Nor could a third party tell which of two tokens is the later |
| **One number for each server, in the directory** | It needs a leader in group 0, which has the same problem itself |
| **Ordered generations, in each group** | Chosen. They are the crash vectors of Michael, Ports, Sharma and Szekeres, *Recovering Shared Objects Without Stable Storage* (DISC 2017) |

## Why it is enough

A replica finishes its first survey only when every other voter has stored its generation and none knows a higher one. Any quorum with the twin in it has one of those voters too,
who ignores it. So from then on the twin is as good as stopped, and the old argument applies. The rest is about keeping that knowledge alive.

- **Crashes.** An answer waits for the sync. Otherwise a power cut to the other two would forget the fence, while both machines at the address run on.
- **Lost disks.** Every answer carries the whole table, so a member that recovers learns it again. An answer stops counting once a later generation of its sender is known.
- **Leases.** A start used to wait out a lease from the moment of starting. But a twin can hold or back a lease until it is fenced, so the wait now runs from the end of the surveys.
- **New voters** were never asked, and nor was a demoted member. So each membership entry holds its leader's table. Nobody can learn that it is a voter, by log or by snapshot, without it.
- **A learner** asks only a majority, which may leave out the leader, who could then promote the twin. But that majority overlaps the one that commits the promotion's first entry,
  and replies carry the table while a member is in transit.
- **Clones** start from the same table, so the step to the next generation is random, one of 2^32.

At other times an append or its reply carries only its sender's generation, about 8 bytes. A log record repeats the table only when the term or the table changes, or after a checkpoint.

Nothing waits for a [feature level](feature-levels.md). An old program ignores the new fields, and its messages, which have no generation, are always heeded, so a roll-back works. Once the level is raised they are shut out.

## What a superseded process does

**Stopping** was the first thought. But a supervisor would restart it, and a restart claims the address again. And the later generation may be dead already, so that stopping would take an operator to undo.

**Recovering at once** was the second, and it loses data. A write is on A and the replacement of B. A loses its disk, and its question reaches the twin. The twin is told that it is superseded, claims the address, and
answers with its old log. Both recover without the write, while a good copy is sitting on the replacement. A restarted process cannot know that its disk is old, but this one does.

So it **stands by**. It answers nobody, and `--trust-disk` stops counting for it. After 2 s it claims the address, if the members that it needs answer and none of them is recovering.
Whichever machine can be reached ends up serving, with no operator. If both can, they take turns every 2 s, and both say so in their logs.

## The bound, which was wrong at first

The table must forget addresses some day, and forgetting must not let a twin back in. So a forgotten generation becomes a floor for every address that is not listed.

At first each replica forgot its earliest entry beyond 64. That is safe, and seemed harmless: a member that had run through 64 other servers' starts would recover once more. With the bound shrunk to 5 or 6, one seed of 1,500 ended in an outage
that only a rescue could end. New addresses come when a member has died. So a healthy member was superseded just when it could not recover, and `--trust-disk` no longer counted for it.
Now the leader chooses whom to forget, when it changes the membership, and spares the members (`Generations.OfMembersAreKept...`).

That spared only the members that were *listed*. A server that had been forgotten and then joined was known by the floor alone, and rose with it at a later change. When that change was the demotion of a dead member,
one of the two voters that were left was superseded, and waited for the dead one. Six seeds of 32,000 ended so, all with the bound shrunk to 0. They looked like an empty disk that failed to excuse a demoted member,
but a superseded replica is only reported like an empty one, and recovery was right to wait. Trimming now lists every member before it raises the floor (`Generations.OfAMemberThatWasOnceForgotten...`). The [model](model-check.md) has no floor, so it could not have found this.

Sparing members was still too little: in seed 7000333 a drained server had left two groups and fallen below the floor while the directory still named it, so a member with a damaged log had to ask it, and each waited for the other.
The leader now spares the hinted servers too (`Generations.OfAFormerMember...`), which only forgets less, whereas letting a replica below the floor recover at once would also let in a real twin whose entry was forgotten.

## A rescue forgets generations too

A copy that is revived from a backup, or salvaged without its log, does not know of its address's later starts. The servers that were given up do, and when they came back they told it that it was superseded.
It stood by and waited for them, while they had discarded their replicas and waited for it: every group stopped (`Rescue.FromABackupIsNotDisturbed...`).
Ignoring the tables of earlier eras would not do, since an empty replica belongs to no era yet and would pass them on. So generations follow the era, as terms and epochs do:
entering one raises the table's floor above all that came before.

## Tests

Each rule was taken out in turn, with 299 seeds of the chaos test in `src/raft`:

| Without | Stories in `Twin.*` that fail | Seeds that fail |
|---|---|---|
| The fence | 14 | 39 |
| The later wait for a lease | 1 | 4 |
| The sync before an answer | 1 | 0 |
| The table in memberships | 1 | 0 |
| The table in replies during a change | 1 | 0 |
| Waiting for members that are recovering | 2 | 0 |
| Dropping a superseded process's answer | 1 | 0 |
| A leader's forgetting what a twin acknowledged, when it hears of the replacement from others | 0 | 0 |

So chance finds only the plain cases, and the stories hold the rest. The last rule matters only when a group goes from four voters to five, which the planner does not aim for.
Two stories passed at first with their rule taken out: in one a packet still in flight brought the fence back, and the other waited for a condition that was already true.

The simulator replaces a server by an empty, old or cloned one, and later gives the twin some of the hosts, often across a partition. Its first failures were its own: a link to a machine that had lost its address
was never reset, as the new machine's kernel would do. With the fence taken out, 5 of 200 seeds then break a promise.
With it, 1,500 seeds passed, with 509 twins, and so did 5,000 of the chaos test. `test_a_replaced_machine_wakes` sells the seat twice on the old program.

## Limits

- **A twin is an old disk,** and counts towards the one at a time. One that only wakes is stopped by any member that remembers the fence. But one that restarts cannot know that its disk is old.
  And a twin that was one of only two voters is all that the other asks. If that other has lost its disk, or deleted its replica, nobody who is asked remembers the fence.
- **A copy of a running process,** memory and all, has the same generation, and makes no start.
- **`--trust-disk`** [does without silent members](bugs/trust-disk-asked-nobody.md), so it fences a twin only at those who answer.
- **A superseded process and a recovering one wait for each other,** until the other machine is back or the operator restarts the first. A start that lost its disk in mid-claim could supersede a healthy process
  in the same way, by a late packet. The chaos test has not shown that, but a story does, with no late packet: only a demoted member hears of the start, and tells of it while the other voter is restarting
  (`Twin.IsImaginedFromStarts...`). Nothing is lost, and a restart ends it. Believing only voters would mend it, but would weaken the fence where it is weakest, with two voters.
- **A hung disk** now keeps a voter from answering. Before, the other two could recover and serve without it.
