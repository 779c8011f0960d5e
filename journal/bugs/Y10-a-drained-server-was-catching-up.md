# Y10: `status` said that a drained server was catching up

- **Found by** a tester of the manual.
- **How it showed.** A drained server of 0.7.0 was started again at feature level 8. The others ignored it, and `status` said for good that it was catching up.
- **Cause.** Every recovering replica got that note, even one that its group no longer names.
- **Fix.** Such a replica gets none while its group serves.
- **Test.** `StatusTest.DoesNotSayThatAServerIsCatchingUpInAGroupThatItHasLeft`.

## Other misleading words from the same tester

- A request ID of seconds before a rescue was called "too old to recognise". The message now names the other causes.
- The table of roles lacked `replicas`.
- A client of 0.7.0 that writes to a standby hears that the home is unavailable. That text is in the old library, so only the guide could be changed.
- After a power cut, two groups can name the same keys in `status`, since one with no leader has not applied its last moves. That is unchanged, and the page on monitoring now says so.
