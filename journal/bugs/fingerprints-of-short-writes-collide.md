# A different write under a used request ID was confirmed, and not stored

**Status: fixed.** A retry record's fingerprint now hashes a write's options and date as bytes. They used to be the hash's seed.

## How it showed

Found by a tester of the clients. `insert(k, "102")` and then `put(k, "104")`, under one request ID, were both done, and the key held `102`. The second should have been bad input.

The search for siblings found the same in the library's own IDs. Two copies of one process that took the same sequence number a few milliseconds apart, and put one value in the keys `100` and `103`,
were both told that it was done, and one key stayed absent.

## Cause

For an input of up to eight bytes, XXH3 combines the seed with the input by little more than XOR before it mixes them. So a small change of the seed cancels a small change of the input, and the record took the other write for a retry.

## Fix

See [fingerprint.h](../../src/group/fingerprint.h). The other seeded hashes were read through. Those that guard an answer have a hash for their seed, or a long input.

## Cost

Fingerprints are stored, so the new ones are written from feature level 3. A search tries both kinds. Records from before the upgrade keep the weakness for their ten minutes.

## Tests

`RetryRecordsTest.ARequestIdAnswersNoOtherWriteOfAShortValue` and `RetryRecordsTest.ASessionsRecordAnswersNoWriteOfAnotherDateToAnotherShortKey` fail without the fix.
`RetryRecords.ARecordWithAnOldFingerprintStillAnswersItsRetry` covers the upgrade. The tester's script passes on real processes.

## Attempt to break it

A tester sent 15,764 different short writes under used IDs, and all were rejected. 28 true retries were answered, across a restart. Session IDs and the upgrade were only read.
