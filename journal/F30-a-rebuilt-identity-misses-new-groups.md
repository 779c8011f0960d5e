# F30: a rescue after a rebuilt identity drops the newest groups

**Status: open; no fix has been tried.** The replicas are set aside in `orphans`, and not deleted. The script is in `tests/open_bugs/F30`.

**Found by** a tester of founding and members, in the fix of [F14](F14-an-old-group-0-and-a-lost-identity.md). A cluster that was held at feature level 6 grew. Before group 0's next checkpoint, all servers but one were lost, and both identity files of that one were damaged.
`rescue` called a third of its keys `LOST`. At level 7 it refills them from `orphans`.

**Cause, by reading.** `Gossip::rebuild_identity` takes the directory of group 0's checkpoint, though the disk has stores of later groups. The rescue plans by that directory, and so revives none of them.

**A fix to try.** Rebuild from the latest directory in group 0's log, and not only from its checkpoint.
