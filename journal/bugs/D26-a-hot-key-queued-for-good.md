# D26: a hot key at a gateway fell to one write for each commit

**Status: fixed.** A waiting write holds a call back only if it came 100 ms before that call.

**Found by** a tester of [D25](D25-a-running-write-overtakes-a-sale.md)'s fix. 300 connections wrote one key over a round trip of 30 ms. They made 16 writes a second where 0.8.0 made 3,800, and 201 failed. One pause of 150 ms did the same to a near cluster.

**Cause.** Every write that was 100 ms old held back all later ones, even those that had come with it. Since D25 most writes to a hot key wait, so one delay put them in single file, and the file kept them old.

**Fix.** What matters is whether a write could have been given up before the later call was sent. So the two arrivals are compared, and the present time plays no part.

**Test.** `SequencerTest.WritesThatCameTogetherStartTogetherHoweverLongTheyWaited` fails without the fix.
