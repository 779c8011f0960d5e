# F7: `backup-orphans` leaves out rows

**Decision.** Epochs decide only within an era. A row of an earlier era is saved unless a later era has that key, and the command counts such rows.
A pin whose commit record is in any orphan is applied. Any other is printed as `DOUBTFUL`, with its value and its deciding key.

A tester of the operator's tools got "Saved 0 rows": a settlement gives an emptied range a later epoch, so the empty copy hid the full one. A later copy cannot show whether a key was lost or deleted, so the row is kept.
A tester who followed leads found confirmed orders without seats: the command read rows, and never pins.

If the deciding group survived, no orphan holds the outcome: an intent's bytes are the same whether it commits or not. The cluster has dropped its commit record by then, too.
To apply such a pin could make half of a write that failed, so that case is only named.

Tests: `Orphans.ARangeThatARescueEmptiedHidesNoRows` and `Orphans.APinIsAppliedIfItsCommitIsThereAndOtherwiseNamed`.
