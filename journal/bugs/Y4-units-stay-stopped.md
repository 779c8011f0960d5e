# Y4: a server that booted with a wrong clock, and a gateway whose address came late, stayed stopped

**Status: fixed.** Only wrong settings leave a packaged unit stopped.

## How it showed

A tester who followed the manual applied the units' rules to real exits. A server whose clock was outside its certificate's dates exited with 2. A gateway reached systemd's limit on starts in five seconds.

## Cause

Every problem with credentials was bad input, and the gateway's unit lacked `StartLimitIntervalSec=0`.

## Fix

`serve` and `gateway` exit with 3 for a certificate's dates, and name the clock. The gateway's unit has that line. Both units also restart after SIGHUP, which systemd takes for a clean stop. No real systemd was run.

## Test

`test_a_service_that_starts_under_a_wrong_clock_asks_to_be_restarted` and `test_only_wrong_settings_leave_a_unit_stopped` failed before the fix. Both of the tester's scripts pass.
