# R24: a follower removed the instant that was being restored

An instant's files stay while a process holds a lock on them, or an open job of the follower's cluster names it.

- **Found by** a tester of the operator's tools.
- **How it showed.** A `restore --at --replace` stopped half way, and could never be finished.
- **Cause.** Pruning knew of no reader.
- **Fix.** As above. An interrupted restore into another cluster holds nothing.
- **Test.** `FolderOfInstants.KeepsTheInstantsThatAreBeingRestored`.
