# With TLS, an idle client made no link when a jump of its clock came a second time

**Status: fixed.** During a jump an idle client wakes to look at its clock, and one that could not asks the kernel whether the clock was set.

## How it showed

The fix for [a second jump](second-jump-gets-no-allowance.md) admitted it as a limit. A Python client's clock jumped by twenty years, was right for over ten minutes, and made the same jump again. The client had been idle in between, or stopped. Its next call was refused.
A tester of the connectors saw the same in an idle gateway that had `--credentials` but no `--tls`, since that is such a client.

## Cause

A process looked at its clock only when its loop took a turn. By its two clocks alone, the same jump twice looks like one that has lasted, and that is believed after ten minutes.

## Fix

[`ClockWatch`](../../src/net/clock_watch.h) wakes the loop once a second during a jump. It also holds a timer that Linux cancels when the clock is set. If the loop comes late and finds it cancelled, the ten minutes begin afresh.
That covers a stopped process, and a client without a thread of its own. Servers and gateways use it too.
The child of a fork has no loop before its first call, so it begins the ten minutes afresh then. A tester found that case in the first version of the fix.

## Cost

During a jump only: a turn each second, and one descriptor for each loop. If there is none to spare, a loop that takes no turn is as it was.
A correction is believed up to ten minutes later if the clock is set again, by any amount, while a loop is not running, and once in each child that was forked during it.

## Tests

`test_so_it_has_for_a_client_that_does_nothing_in_between` fails without the fix, for an idle client, a stopped one and a forked one. Its last case shows that a jump which lasts is still believed.
No test sets the machine's real clock, so the timer's cancellation is imitated by `tests/shim.cc`, after `timerfd_create(2)`.

## Attempt to break it

A tester tried it on real processes. An idle Python client, and an idle gateway with credentials but no `--tls`, were served in a second jump, with the ten minutes skipped. A worker forked in the first jump that made no call before the second was refused. That is mended as told above.
