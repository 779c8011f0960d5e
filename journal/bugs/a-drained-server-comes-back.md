# A drained server that started again was given replicas

**Status: fixed.** It now stays drained for as long as it keeps its directory.

## How it showed

Found by the audit before this round, in a comment that admitted it. The operator drains a server, is told that it holds nothing, and stops it. Over 30 s later its machine boots, or a service manager starts it.
It was given its share again, and the operator, who had been told that it could go, might destroy it at any time. With two such servers, that can take a group's majority.

## Cause

The planner forgets a drained server after 30 s of silence, and then took it for a new one.

## Fix

A server keeps in its identity that it is draining. It says so in its reports, and the planner admits it as draining.

## Cost

To use a drained server again, its directory must be deleted, as the guide has always said. It then joins 30 s after the drained one stopped, at the earliest. The report uses a field that it already had, and which an older planner ignores.
A server that was down throughout its drain never learnt of it, and still comes back as a new one.

## Tests

`DrainedServer.IsGivenNothingWhenItStartsAgainUnlessItsDiskIsNew` fails without the fix, as somebody else saw too, by taking out the planner's half of it.

## Two other limits that the audit listed beside it

Neither was changed. Both are in [the guarantees](../../docs/guarantees.md), and neither gives a wrong answer or stops a group.

- **A drain waits for a demoted member.** Taking a voter from a group that has only two would leave one copy ([L1](L1-two-voters-in-one-domain.md)). `StuckDrain.WaitsForADemotedMemberOnlyUntilThatIsReplaced` now shows that the wait ends by itself.
- **A copy does not end while its group's writes outrun the link,** and begins again if either server restarts. A member behind such a link could not keep up afterwards either. The only cure is to slow all writers to that link's pace, which [was rejected](../long-copies.md).
  `SnapshotTest.IsGivenUpWhileWritesOutrunTheLinkAndFinishesOnceTheyDoNot` shows it.

## Attempt to break it

A tester started it twice in quick succession, and it was given replicas. It had saved a directory that did not list it, before it could tell the planner. It then kept the last one that does, but another tester showed that a rise of the feature level still made it save a newer one.
So the identity now has a field of its own for this, and directories are saved as on any server. `DrainedServer.IsGivenNothingWhenItStartsTwiceAfterAnUpgrade` failed before that.

A third tester swapped the drained server's disk within 30 s. The new disk joined under the old entry, and so stayed drained for good. An empty server now waits to join until that entry has been forgotten, and logs why.
`DrainedServer.IsANewServerIfItsDiskIsReplacedAtOnce` fails without that.

A tester attacked the latest change. A new disk at a drained address joined as a new server. A server that was drained on a full disk through ten power cuts, forgotten, and started three times stayed drained. Its changed test is stricter.
