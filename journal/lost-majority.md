# A lost majority

**The problem.** A group with two members gone for good never served again, and with group 0 went all
repair. Raft's part is easy: make the last copy the only voter. The trouble is what that copy has missed.

| Missed | Would mean |
|---|---|
| A write | It is lost. Nothing can help that, so the command says it loudly |
| A seal | Two groups serve the same keys |
| An adoption | No group serves them |
| The number of a move | The next move is taken for a repeat |
| A node's version | It is used again, and a client's copy of forgotten rows passes its check |
| Routes and directories, in group 0 | Keys cannot be found; an old member brings back a "newer" directory |

And the lost members may return, with a majority and a committed history of their own.

| Option, by argument | Falls short because |
|---|---|
| Dump what is left into a new cluster | Needs as many machines again, and stops every key for the sake of a few |
| Rewrite the membership, and no more | All of the table above |
| Repair only the revived group, while others go on moving branches | Who holds what cannot be read at one instant, and several groups are usually lost together |
| **Freeze every group's moves, read what all hold, and give each key one owner** | Moves pause everywhere for a few round trips. Healthy groups serve on |

## Eras

One number fences off all that came before. Terms, epochs, the numbers of moves and the directory's
versions carry the *era* in their high half ([base/era.h](../src/base/era.h)), so every comparison that
was there already prefers the new, and a cluster that is never rescued pays nothing. Nodes' versions
leap by 2^40, and at least to the era's first number.

A replica never passes from one era to the next, but for the one that is revived. Any other that hears
a later era's term discards itself, as if damaged, and is refilled. So old members can neither outvote the
survivor nor keep entries that they alone committed, even with `--trust-disk`, and even if they never stopped.
Snapshots carry no term, so their offers name the era.

## Who gets a key

Of the groups that were not revived, the one with the highest epoch keeps it, unless it has sealed the key and the target
says that it adopted it. Otherwise the highest epoch of all wins, since that copy has the newest rows.
Keys that nobody holds start empty, and are reported. All routes are then written afresh, so group 0 needs no case of its own.

At first a sealed key simply went to the highest epoch, and that [lost a healthy group's
writes](bugs/bugs-found.md#a-rescue-believed-an-adoption-that-was-never-committed). To prefer the healthy group in every case
would be as wrong: while group 0 is down, sources keep their sealed rows long after the target has changed them.

## Evidence, and what remains

`Rescue.*` tells one story for most rows of the first table. `RandomRescue.*` moves branches throughout,
leaves the survivor behind, interrupts half the rescues, and brings the lost servers back; 400 seeds
passed, and 20 run with the tests. Its first form counted keys while a slice was moving, and so twice.

- Two members that are cut off and not stopped serve their own side until they hear the survivor. No
  rule on this side can prevent it.
- Between two *revived* groups the epoch still decides, so the older rows can win. That is among the losses that a rescue warns of.
- A group with no copy left could not be rescued. [Now it can](damage.md).
- Rescues are stories, not one of the simulator's random faults: its checker has no notion of a permitted loss.

## Commits

2b2197c built it. c1408a6 and d528f3e each mended a wrong answer. The other options were not built, and so not measured.
