# D29: a hot key never recovered from a fail-over, if its clients' timeout was short

**Status: fixed.** A waiting write whose client has given up is refused when its turn comes.

**Found by** a tester who checked a record of requests. 300 connections wrote one key with a timeout of 0.25 s. After one kill, no write was confirmed for as long as the load lasted. 0.7.0 did the same.

**Cause.** Every write of a client that has left holds later calls back. Those that were waiting still ran, one at a time, for up to half a second. So each new write waited beyond its client's timeout, and joined them.

**Fix.** The rule that refuses such a write when it is judged, `Presence::has_given_up`, is asked again before it starts.

**Test.** `SequencerTest.AWaitingWriteWhoseClientHasGivenUpDoesNotStart`. With the tester's script, the rate is back within a second or two of the fault.
