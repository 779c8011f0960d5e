# F5: a rescue keeps an old leaf

**Decision.** A copy whose nodes do not add up compares their versions with those of every other copy.
If another has a later version that was drawn before this copy's checkpoint, the node is a hole, and is [mended](F3-a-salvage-replays-before-it-mends.md).
The old leaf is used only if no copy can give its rows.
The group's keys stay marked `STALE`, since the comparison cannot prove that it has found every old node.

A tester of disks made each of three disks drop one write, of another leaf. One row went back, because every readable leaf came from one copy.
Fingerprints were not used: a store below 2 MiB saves none. The comparison reads each copy once more for each other copy.

Test: `Mending.ALeafThatIsOldInOneCopyComesFromAnother`.

## The first fix chose the wrong base

A tester of rescues found that a copy with an old leaf was preferred to one with a hole, so a confirmed row went back. Release 0.7.0 kept it.
The ranking asked about holes first. Now it asks first whether the copy's own store may hold old nodes, since a hole can still be filled.
A copy that has only borrowed from such a store must not tie with it. So it reports its keys as `filled`, which marks them `STALE` too.

Test: `Mending.ACopyWithALostLeafIsPreferredToOneWithAnOldLeaf`.

## A leaf that changed between the checkpoints

If every copy had dropped a write, no stored version showed that such a leaf was old in the latest copy.
Now a donor first replays its log to the asker's checkpoint, and lists the versions that this gives. It does so only if it has drawn exactly as many versions as the asker has, since a replay that went astray would condemn sound leaves.
Among copies that may hold old nodes, the one with the latest checkpoint is the base, since all the others have checked it.

The first attempt failed its script: all copies compared versions before any was mended, so every donor replayed over a hole. Now they take both steps in the order of their checkpoints.
Preferring a copy that has found one of its old nodes was rejected, since it may hold a second.
If no donor's replay is exact, because its own damage decided a write, the old leaf can still pass as `STALE`. That is what is left of [F3](F3-a-salvage-replays-before-it-mends.md).

Test: `Mending.AnOldLeafIsFoundThoughItChangedBetweenTheCheckpoints`.
