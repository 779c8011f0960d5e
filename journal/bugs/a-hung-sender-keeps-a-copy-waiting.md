# A server whose disk hung while it sent a copy kept the group from committing for good

**Status: fixed.** A sender that has waited 2 s for its own disk says that it has stalled, and the receiver then takes another's offer.

## How it showed

Found by the simulator, in seed 297 of `lasting-hung-disk` at f7a7556. That seed had first been put down to [H28](H28-a-copy-waits-beside-a-hung-disk.md), and still failed after that fix.
The leader's disk hung while one follower was behind. The other was elected, and committed nothing for a minute. The one that was behind stored nothing.

## Cause

A receiver keeps to a transfer for as long as it hears from its sender. The old leader could read no node, but went on sending probes.

## Cost

A sender whose every read takes over about 4 s may have its transfer replaced by another member's.

## Tests

`ACopyThatAQuorumNeeds.IsTakenFromTheNewLeaderIfTheOldOnesDiskHangs` fails without the fix. The seed passes on that commit with this fix added.

## Attempt to break it

A tester stopped a server's disk threads during copies, and all 12 writes ended within 12 s, in four runs. The program without the fix passed too, so that shows only that nothing got worse.
