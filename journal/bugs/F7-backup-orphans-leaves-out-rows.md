# F7: `backup-orphans` leaves out rows

**Decision.** Epochs decide only within an era. A row of an earlier era is saved unless a later era has that key, and the command counts such rows.
A pin whose commit record is in any orphan is applied. Any other goes into the file, and `restore` applies it if the rescue saw it commit.

A tester of the operator's tools got "Saved 0 rows": a settlement gives an emptied range a later epoch, so the empty copy hid the full one. A later copy cannot show whether a key was lost or deleted, so the row is kept.
A tester who followed leads found confirmed orders without seats: the command read rows, and never pins.

Tests: `Orphans.ARangeThatARescueEmptiedHidesNoRows` and `Orphans.APinIsAppliedIfItsCommitIsThereAndOtherwiseNamed`.

## If the deciding group survived

No orphan then holds the outcome, and the cluster drops its commit record as soon as the revived group serves. The first fix only named such a pin.
But that record is still there at the freeze, since a revived group answers nothing before its settlement. So the rescue collects the committed intents, and settles group 0 first, which keeps the last 16,384.
The file carries the undecided pins, and `restore` adds those that group 0 lists (`cli/pinned_rows.h`). Into another cluster, or below level 7, they are still only named.

Pins are now matched by intent, and not by attempt: a repeated PREPARE makes a second intent of a committed attempt, which must abort.

Tests: `Rescue.CompletesAWriteThatASoundGroupCommittedAndAnOrphanHasPinned`, `Orphans.ARestoreAddsOnlyThePinsThatHaveCommitted`.
