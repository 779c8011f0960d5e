# F6: a rescue gives up rows that lie in its servers' orphans

**Decision.** Between the freeze and the settlement, a rescue asks every running server's orphans for the keys that no group holds (`admin/orphan_refill.h`).
Group 1 logs the latest rows in pieces, and each piece makes it the owner of that range. The dates that the orphan's group had used are barred there.
Those keys are marked `STALE`. Only the rest are emptied and called `LOST`.
It needs feature level 7, since the piece is a new kind of logged step.

A tester of recovery drained two of eight servers, and started those and group 0's from older snapshots. The settlement knew only the groups' claims, so hundreds of sold seats were free until somebody restored them by hand.

The rows cannot travel in the settlement, which is one entry. Loading them after it would leave a time in which a seat could be sold again.
Orphans are never deleted, so they may be very old. Those from before the last settlement are not used: a rescue gave them up, and their rows would shut out a newer backup's under `--only-absent`.
An orphan that cannot be read holds the rescue up, and is named.

Test: `Rescue.TakesKeysThatNoGroupHoldsFromTheLatestOrphan`, which also cuts the rescue short between two pieces.

## Two mistakes of this fix

A tester of backups found both.

- The refill read rows and never pins, as in [F7](F7-backup-orphans-leaves-out-rows.md), so it left out parts of confirmed atomics. It now applies the pins that any frozen group or any orphan has committed, and marks the others `DOUBTFUL`.
- It printed `restore --only-absent` for those ranges, so the orphans' old rows shut out a newer backup's. It now prints `--replace`, and says when to run that.

Test: `Rescue.CompletesAWriteThatASoundGroupCommittedAndAnOrphanHasPinned`.
