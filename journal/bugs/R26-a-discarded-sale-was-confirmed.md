# R26: a retry was told done for a sale that going back had discarded

When keys become a standby's, their own used dates are barred, and that bar wins over a retry record.

- **Found by** a tester of the core.
- **How it showed.** After a takeover and the way back, two buyers both heard that they had one seat.
- **Cause.** The rows were replaced, and their retry records stayed.
- **Fix.** A third kind of bar, which moves with its keys.
- **Test.** `FencedJob.OfAStandbyConfirmsNoWriteThatItHasDiscarded`.

## The same after a plain `--replace`

- **Found by** a tester of restores.
- **How it showed.** The restore undid Ann's sale, Bob bought the seat, and Ann's retry was told done.
- **Cause.** Only an exclusive job barred the keys' own dates.
- **Fix.** Every job that replaces asks for that kind of bar.
- **Cost.** The retry of a write that the backup does hold is unknown too. Sparing the backup's dates would be wrong, since a write of such a date may have run after the instant.
- **Test.** `test_a_retry_does_not_confirm_a_sale_that_replace_undid`.

## A first key outside the range, and a write during the restore

- **Cause.** The first fix sent the bar with the fence: once, and only to the range's groups. But a write of several keys has its record with its first key.
- **Fix.** The bar is a pass of its own over every branch, before the load and again after it. Every slice carries it, whatever its keys.
- **Cost.** `--replace` needs every group, as it did in 0.7.0. Asking the other groups at each retry was rejected, since every retry of an `atomic` would then need them.
- **Between the passes** a retry hears what the first attempt did, which the guide says may be lost.
- **Tests.** `test_a_restored_range_bars_exactly_the_writes_that_name_its_keys`, which now expects unknown in the first cluster too, `test_a_retry_does_not_confirm_a_sale_that_was_made_during_a_replace`, `FencedJob.ItsDiscardedDatesFollowARetryRecordOutsideItsKeys`.
