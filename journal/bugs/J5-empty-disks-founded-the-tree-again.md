# J5: empty disks founded the tree again, after a crash in `init`

**Status: fixed.** Only a founder's own disk may found group 0 or 1. It keeps the list of founders from [the roll call](../founding.md) until those two are founded, and an empty disk never has it.

**Found by** a tester of the core. One of three servers died in the first half second of `init`, and the other two sold a seat. All three then started, those two without their volumes, and the seat was sold again.

**Cause.** The dead server's directory said that group 1 was not founded, and the empty ones took it from there. Founders excuse each other's empty logs. Other groups were thought safe, since they get no keys until the directory calls them founded. That was wrong ([J7](J7-empty-disks-founded-later-groups-again.md)), and so was an exception for older levels ([J8](J8-a-cluster-of-level-6-was-founded-again.md)).

**Cost.** If most of the first disks of group 0 or 1 are lost while `init` runs, that group now waits, even if it had never served. One lost disk costs nothing, as before.

**Test.** `FoundersOfLevel.EmptyDisksDoNotFoundTheTreeAgainWithOneThatMissedTheFirstElection`.
