# R41: a retry ran again on keys that came from an orphan

The home that logs a piece of an orphan adds all recent dates to those that the piece bars.

- **Found by** a tester of the fixes to restores and rescues.
- **How it showed.** With group 1 sound, up to 17 of 200 retries ran a second time, over later writes.
- **Cause.** [F9](F9-a-rescue-without-evidence.md)'s bar covered only the emptied ranges of a sound group, and an orphan knows no date after its own end.
- **Fix.** As above. The bar comes with each piece, so a rescue that is run again needs no memory of it.
- **Tests.** `Rescue.TakesKeysThatNoGroupHoldsFromTheLatestOrphan`.
