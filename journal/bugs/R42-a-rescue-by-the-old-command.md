# R42: a retry ran again after a rescue by the command of 0.7.0

A home dates a settlement that has no date, by most servers' clocks.

- **Found by** a tester of the fixes to restores and rescues.
- **How it showed.** At level 7, the retry of a write that the last copy had missed ran over a later write.
- **Cause.** Only the new command named the time for [F9](F9-a-rescue-without-evidence.md)'s bar.
- **Fix.** As above. The group's own time was tried first, but that of a revived copy can be far behind.
- **Tests.** `test_a_rescue_by_the_last_releases_command_bars_earlier_request_ids`.
