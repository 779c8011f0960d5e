# Y9: the planned switch dropped the follower's exit code

- **Found by** a tester of the manual.
- **How it showed.** The source lost its majority just before the switch. Every command of the guide gave 0, and the last sale was missing.
- **Cause.** A bare `wait` always gives 0.
- **Fix.** The guide waits for the follower by its process ID, and takes over only if that gave 0. A tester of this fix then had the follower exit before the writers stopped, so the guide also checks that it is still running.
- **Test.** `test_the_guides_planned_switch_stops_if_the_follower_gets_no_last_instant`.

## The same mistake in words

The guide said to delete a server's directory when `drain` "returns", which it also does, with code 4, while the server holds replicas. It now says "exits with code 0", also for containers, `replicas`, `prepare`, `backup-orphans` and a takeover. No test runs those sentences.
