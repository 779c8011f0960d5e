# E36: `verify` took a crowded zone for a lack of sound replicas

**Status: fixed.** `verify` counts sound replicas, wherever they are.

**Found by** a tester of [E33](E33-a-zone-stayed-crowded.md)'s fix. While one zone held a group's majority, `verify` waited 30 s and exited with 3.

**Cause.** That fix lists such a group as under-replicated, and `verify` read the list as naming unsound replicas.

**Test.** `FailedOfFive.AZoneThatWasLeftOutForItsHungDiskGetsItsReplicasBackAtOnce` now verifies in that state, and fails without the fix.
