# D30: at a gateway, a short scan waited for a write far beyond its rows

**Status: fixed.** A scan waits for a write only if it finds too few rows before that write's key.

**Found by** a tester who checked a record of requests. One group had lost its majority, and a client kept writing to it. `RT.RANGE good "" 1`, whose row was in a healthy group, took 9.5 s. 0.8.0 does the same.

**Cause.** The sequencer had a scan wait for every running write within its bounds, whatever its limit.

**Fix.** The scan first runs up to the nearest such key in its direction. If that fills its limit, no write beyond can change the answer. Otherwise the rows are thrown away, and the scan waits and runs again from its start, within the same timeout. Joining two parts would have given rows of two instants.

**A regression.** A tester of the gateway found that shortening could cut off a bound that was too long, so the scan was answered instead of refused. Such a scan is no longer shortened (`ABoundThatIsTooLongIsNotCutOff`, which fails without that). By reading, a far bound outside the prefixes of the gateway's certificate can still be cut off. The scan then gets rows that are correct and permitted.

**Cost.** A scan whose rows do reach a running write is run twice, or once more for each further write that is still running then.

**Tests.** `SequencerTest.AShortScanDoesNotWaitForAWriteFarBeyondItsRows` was expected to fail. `AScanThatFindsTooFewRowsBeforeAWriteWaitsForItAndRunsAgain` and `AScanThatBeginsAtAWrittenKeyWaitsForIt` have the other cases.
