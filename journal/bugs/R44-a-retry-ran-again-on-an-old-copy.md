# R44: a retry ran again if the last copy was over ten minutes old

A rescue bars the dates just before its own time, however far the group's time is behind.

- **Found by** a reader of the code.
- **How it showed.** In a story, the last copy had been cut off for twelve minutes, and a retry ran over a later write. It was not tried on real processes.
- **Cause.** [F9](F9-a-rescue-without-evidence.md)'s bar left out dates that were over ten minutes ahead of the group's time.
- **Fix.** As above. Barring all earlier dates would stop every request ID if the clocks were far ahead during the rescue.
- **Tests.** `Rescue.ARetryDoesNotRunAgainThoughTheLastCopysTimeIsFarBehind`.
