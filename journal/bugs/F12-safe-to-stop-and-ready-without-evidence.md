# F12: groups stopped, though the server was safe to stop, or the one before it was ready

**Status: fixed,** by [the one definition of a sound replica](F1-a-sound-replica.md).

**Found by** a tester of the operator's tools, and by the tester who checked recorded calls against the promises.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A server that `status` could not reach was safe to stop, though it was one of two voters | Only servers that had answered were judged | Every server that a group lists is judged, and a group with no known leader has no sound replica | `StatusTest.AServerThatDoesNotAnswerIsNotSafeToStop…` |
| `/readyz` was 200 for a demoted replica that had caught up, and killing the next server stopped its groups | It looked only for the role of a recovering replica | It needs a vote in the committed membership, and a disk that keeps up | `SoundReplicas.AServerThatIsReadyHasItsVoteBack`, `Readiness.NeedsEveryReplicaSound` |

`StatusTest.ALeaderThatHasNotMissedItsFollowerYet…` expected a silent leader to be safe to stop, which was this bug.
