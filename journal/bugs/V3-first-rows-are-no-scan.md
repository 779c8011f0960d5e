# V3: first rows were not read as a scan is

**Decided.** First rows wait for an overdue leaf to be erased, and for their client's abandoned writes to be cancelled, as a scan does.
Backups read their rows in the same way, so in a backlog of ended holds they go at a scan's pace.

## How it showed

A tester of the client libraries let 1.2 million holds end together, and `watch --with-rows` printed them for as long as the sweep was behind. A tester of related calls got first rows without a seat that the same client's unknown insert then took.

## The cause

`StreamService::pack_rows` copied leaves without asking the expirer. `AbandonedWrites::meets` took a reading of changes to touch no key.

## The fix

Each now makes the call that a scan or a count makes.

## Tests

`WatchClaims`: `FirstRowsHaveNoHoldThatEndedLongAgo` and `FirstRowsSettleTheirClientsUnknownWrite`.
