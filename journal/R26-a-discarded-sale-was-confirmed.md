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
- **Fix.** Every job that replaces asks for that kind of bar when it raises its fence. Writes made while it runs are not covered.
- **Cost.** The retry of a write that the backup does hold is unknown too. Sparing the backup's dates would be wrong, since a write of such a date may have run after the instant.
- **Still open.** A write of several keys has its record with its first key. If that is in a group with none of the range, no bar reaches it, and the retry is still told done. `test_a_restored_range_bars_exactly_the_writes_that_name_its_keys` showed that when it was made to expect unknown, and is as it was.
- **Test.** `test_a_retry_does_not_confirm_a_sale_that_replace_undid`.
