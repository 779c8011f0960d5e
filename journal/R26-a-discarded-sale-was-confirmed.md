# R26: a retry was told done for a sale that going back had discarded

When keys become a standby's, their own used dates are barred, and that bar wins over a retry record.

- **Found by** a tester of the core.
- **How it showed.** After a takeover and the way back, two buyers both heard that they had one seat.
- **Cause.** The rows were replaced, and their retry records stayed.
- **Fix.** A third kind of bar, which moves with its keys.
- **Test.** `FencedJob.OfAStandbyConfirmsNoWriteThatItHasDiscarded`.
