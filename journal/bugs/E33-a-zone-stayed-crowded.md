# E33: a zone stayed crowded after a hung disk had recovered

**Decision.** A member that is not apart from the others moves to a server on probation if there is no other, unless that server's disk still hangs (`Layout::successor_of`).
Meanwhile `status` has a note, and counts the group as under-replicated. If the zone that it lacks has no room for it, there is only the note.
So a cluster that gains its third zone is no longer `healthy` until its replicas have spread.

**Found by** a tester of the core. The disk of a zone's only server hung during `replicas 3`, and then recovered. For five minutes every group had two members in one zone, and `status` said healthy. The loss of a zone stopped over half the groups.

**Cause.** To keep a working member in place of the hung one was right. But only growth could fall back on a server on probation, so the move back waited. `status` compared machines, and not zones.

**Test.** `FailedOfFive.AZoneThatWasLeftOutForItsHungDiskGetsItsReplicasBackAtOnce` fails without the fix. The tester's script passes.
