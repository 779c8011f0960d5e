# U2: a repeat revived a cancelled claim or take

**Decision.** A home never sends on an attempt whose call is cancelled at that visit, even if the visit finds a record.
The attempt is still answered with the record, since the cancellation follows the chain by that answer.
What replicas store is unchanged, so no feature level is needed.
It costs one more lookup, for a visit that finds a record.

Testers of holds and of purchases found it. A `take` with a request ID ended as unknown, and was cancelled at its first key, which had no record. A repeat then passed that key and left one.
The first attempt arrived late, found that record, and was sent on to a group where it had never been cancelled. There it removed a row that its own client had written since.

`RetryRecords::find` prefers a record to a cancellation. Reversing that was rejected, since the client's `follow` must read the record of a visit that it has just cancelled.
So `ApplyResult::is_cancelled` says both, and `Writer::finish` keeps such an attempt from the traveller.

The test is `UnfinishedTravel.ARepeatsRecordSendsNoCancelledAttemptOn`. Its first form passed without the fix: it gave the first call an ID of its own, and no home sends such a call on from its first visit.
