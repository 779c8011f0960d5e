# D37: a given-up write queued behind a sale that was held, and undid it

**Status: fixed.** A write counts as a use of its key from when it has its place.

**Found by** a developer, who ran a tester's random test of given-up writes with pauses of the gateway and a spent budget of rows. A pipeline, `GET x; SET seat`, was cut off and given up, and the seat was sold 0.13 s later. The `SET` replaced the sale in 1 of 1,499 random rounds. With that round's features fixed it did so in 14 of 3,097, and in 6 of 3,234 before the mends of [D28](D28-a-write-that-came-in-a-pause.md)'s regressions.

**Cause.** A write behind a reply needs evidence of its client only if another connection has used its key. A sale that was read late, and held after a silence, had its place but had not yet counted as a use. So the old `SET` was admitted with no evidence, waited for that place, and ran after the sale. The places of a waiting `DEL` had the same gap.

**Wrong guess.** The new date of a pipeline that comes in one segment was suspected first, but the build without it lost sales too.

**Fix.** Each of the three ways to a place before admission notes the use. There was then no loss in 5,717 such rounds, nor in 3,285 random ones.

**Cost.** A pipelined write may wait for an acknowledgement, or be refused if its client has stalled or hung up, for a write that has yet to be admitted. A mixed load on one key showed no change.

**Test.** `SequencerTest.AWriteNeedsEvidenceBeforeItWaitsForOneThatHasOnlyItsPlace` fails without the fix.
