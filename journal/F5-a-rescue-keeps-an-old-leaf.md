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

**Still open:** if every copy has dropped a write and the checkpoints differ, versions cannot show a leaf to be old that changed between them. Its rows may go back, marked `STALE`, as in 0.7.0.
Preferring a copy that has found one of its old nodes would help, but it may hold a second, so it needs a rank of its own and a new field in the answer. That was not built.
