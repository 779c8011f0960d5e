# F50: a rescue that was cut short named no doubtful key

**Status: fixed.**

**Found by** reading, and shown by a story.

**Cause.** `DOUBTFUL` was printed only at the end of the whole refill. A second run finds that group 1 owns the keys that the first had refilled, and does not read their orphans.

**Fix.** Each such key is named before its piece is sent. The second run still does not repeat it, so the output of the first must be kept, as the manual says.

**Test.** `Rescue.NamesADoubtfulKeyBeforeItRefillsIt`.
