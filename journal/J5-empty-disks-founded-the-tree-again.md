# J5: empty disks founded the tree again, after a crash in `init`

**Status: fixed.** From feature level 7, only a founder's own disk may found group 0 or 1. It keeps the list of founders from [the roll call](founding.md) until those two are founded, and an empty disk never has it.

**Found by** a tester of the core. One of three servers died in the first half second of `init`, and the other two sold a seat. All three then started, those two without their volumes, and the seat was sold again.

**Cause.** The dead server's directory said that group 1 was not founded, and the empty ones took it from there. Founders excuse each other's empty logs. Other groups are safe, since they get no keys until the directory calls them founded.

**Cost.** If most of the first disks of group 0 or 1 are lost while `init` runs, that group now waits, even if it had never served. One lost disk costs nothing, as before.

**Test.** `Founders.EmptyDisksDoNotFoundTheTreeAgainWithOneThatMissedTheFirstElection`.
