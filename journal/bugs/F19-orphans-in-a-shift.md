# F19: an orphan's holds ended early if they were being shifted

Whoever reads an orphan's rows finishes the shift that was under way (`control/orphan_reader.h`).

- **Found by** a tester of time.
- **How it showed.** A group died during `reset-time`. The restore of its orphans skipped most holds as ended, 9 s into their 300.
- **Cause.** The ends were saved as stored, though those from `shift_from_key` on lacked `shift_ms`. A rescue's refill from orphans did the same.
- **Fix.** One function for both.
- **Test.** `Orphans.AShiftOfHoldsThatWasUnderWayIsFinished`.
