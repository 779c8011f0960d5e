# F5: a rescue keeps an old leaf

**Decision.** A copy whose nodes do not add up compares their versions with those of every other copy.
If another has a later version that was drawn before this copy's checkpoint, the node is a hole, and is [mended](F3-a-salvage-replays-before-it-mends.md).
The old leaf is used only if no copy can give its rows.
The group's keys stay marked `STALE`, since the comparison cannot prove that it has found every old node.

A tester of disks made each of three disks drop one write, of another leaf. One row went back, because every readable leaf came from one copy.
Fingerprints were not used: a store below 2 MiB saves none. The comparison reads each copy once more for each other copy.

Test: `Mending.ALeafThatIsOldInOneCopyComesFromAnother`.
