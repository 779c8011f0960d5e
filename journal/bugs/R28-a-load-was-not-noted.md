# R28: a load was stored and not noted

A restore's load is either noted as stored, or does not run.

- **Found by** a reader of the code.
- **How it showed.** It was not seen on real processes. With over 4,096 spans in a group, a repeat would store rows again that had been deleted since.
- **Cause.** A full list dropped the note, and kept the rows.
- **Fix.** At 8,192 spans a load is refused as overloaded, unless it continues a stored span. So the earliest load in flight can run, and the spans join.
- **Test.** `FencedJob.HasNoRoomForALoadThatItWouldNotNote`.
