# F13: the scrub was late on a slow disk, and stopped at a store that it could not open

**Status: fixed, but for stores whose pages are scattered on a disk with slow seeks.** Each start now makes a whole pass at full speed ([F1](F1-a-sound-replica.md)), so restarts no longer keep a store's end unread.

**Found by** a tester of disks.

| Cause | Fix |
|---|---|
| The rest after a step was counted from its end | It is counted from its start |
| LMDB's branches and free list, which each step reads again, were counted against the rate | Only nodes are counted. A store of over 512 MiB takes larger steps, so a checkpoint of it may wait longer for one |
| Each page was read by itself | A step's pages are sorted, and neighbours are read together |
| A store that could not be opened kept its turn for ever, in silence | It rests for a second while the others go on. The server logs it, and the replica is not sound |

If no two nodes of a step lie near each other, a disk that takes 8 ms for each read still needs over half an hour for a GB. Reading in the file's own order would mend that, but the fingerprints are in the order of IDs; it was not tried.

**Tests.** `Scrub.KeepsToItsRateOnASlowDisk`, `test_a_store_that_cannot_be_read_does_not_stop_the_scrub_of_others`.
