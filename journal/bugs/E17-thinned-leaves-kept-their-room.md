# E17: deleting two rows of every five gave no room back

**Status: fixed.** A home passes over its leaves after rows have gone, and logs a `Repack` of each run of up to 32 that would fit in a third fewer (`home/repacker.h`, `tree/repack.h`).

**Found by** a tester of storage, who measured the stores with `du`.

**Cause.** A leaf is merged only below a quarter full, and keeps its whole page until then.

**Options.** Merging pairs sooner does nothing here, since two leaves of three fifths do not fit in one. Repacking in the delete itself would make it wait for its neighbours to load.

**Why a third.** Leaves that grow by splitting are about 69% full. A lower bar would pack those, and the next inserts would split them again.

**Cost.** A new command, from feature level 7. A pass reads two leaves in 32, or all of a run that looks thin, and rewrites at most 5 MB a second in each group. One follows each election. Groups under 1 MiB are left alone.

**Tests.** `ThinnedLeaves.ArePackedIntoFewer`, `Model.RepackingChangesNoRow`.
