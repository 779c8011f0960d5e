# T22: an `atomic` saw holds half ended, with no fault

**Status: fixed,** together with [T19](T19-holds-made-together-end-apart-after-a-move.md), by one invariant that no clock enters into.
*Every hold that a write has found standing has a later given end than every hold that it has found gone.*
A hold's given end is the one that its deciding group chose, so it is the same for holds that were made together.
Each part tells what it has met, and no decision to commit is logged before that has been compared.

## How it showed

A developer ran the control of [T20](T20-holds-keep-old-faults-during-an-upgrade.md)'s script: three upgraded servers, on loopback and a loaded machine. In two runs of six, an `atomic` found only some of 30 holds with the same end.

## Cause

The deciding home checked only that the standing holds would stand until its decision. A group whose time was ahead by more than a round trip had erased its own by then, and an absent key told nothing.

## Fix

- A replica remembers for three seconds which keys' holds have ended (`GivenEnds`). After a start or a move, or beyond 7,000 keys, it says so of every key.
- A part answers with its standing holds, and the latest that has ended on its absent keys. The deciding home adds its own keys, and a claim's run. A write within one group is checked alike.
- If the invariant fails, the write takes [T13's second run](T13-holds-that-end-in-turn-starve-an-atomic.md), as of the first instant at which it will hold. That run is checked too.

These failed on paper:

| Idea | Why not |
|---|---|
| Have every part tell its time, and nothing more | It mends neither T19 nor groups whose times plainly differ |
| Remember only a group's last expiry | Every purchase finds its order's key absent, and would wait its own hold out |
| Put off only the part whose hold is late | The write could then confirm another hold that had ended meanwhile, which is T10 |
| Store the given end in the row | Clients of earlier releases read leaves |

## Tests

`HoldsTogether.ThoughOneGroupFallsBehind` and `.OrHasFallenBehindBefore` each failed before the fix, for one of their two distances. `.APurchaseDoesNotWaitForTheHoldsOfOthers` guards against the second idea above. The script passed three runs of three.

`HoldsThatEndInTurn` has its short holds and its moves again. With its usual seed it passes without the fix as well. With 10 of 40 other seeds, the same before the fix and after, its read takes so long that fewer than 500 holds are left. That was [T28](T28-a-second-run-times-out.md).
The simulator's random runs have a buyer that checks the promise (`joint_holds.h`). Without the fix it failed 6 of 40 runs of `wrong-clocks` that have no time daemon, such as seeds 20 and 75.

## Cost

An expiry adds an entry to a hash table on each replica, of under 1 MiB for a group. An answer to a PREPARE has about 25 bytes more for each hold. Neither has been measured.
A write waits only if a hold has just ended on one of its keys, or may have. Where given ends are in doubt, or groups' times plainly differ, holds that end in turn can keep it waiting until it is refused. That is T13's refusal, in the cases where its answer could have been wrong.

Holds whose real ends have come over three seconds apart, as by an outage that nobody measured, can still be seen so. To wait for those would have no bound.
