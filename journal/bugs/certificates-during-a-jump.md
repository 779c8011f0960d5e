# With TLS, a brief jump of the clock kept a process from making any link

**Status: fixed.** For ten minutes after a process meets a jump of its wall clock, it also accepts a certificate that is good by the clock's former course.

## How it showed

Found by the audit before this round, as a limit in one document that contradicted "a brief jump is harmless" in another. While the clocks were two years behind, or past the certificates' end, a link that broke could not be made again, and the cluster stopped.

## Cause

OpenSSL judged dates by the system's clock, and not by the time that a server keeps to during a jump.

## Fix

[`CertificateTime`](../../src/net/certificate_time.h) remembers the wall clock's lead over the monotonic one, from when the process found its own certificate good. It needs no other process, so clients and gateways have it too.

## Cost

If the jump was a correction, a certificate that the wrong clock accepted is accepted for ten more minutes. The ten minutes do not follow `--clock-jump-wait`.

## Tests

`test_links_are_still_made_and_expired_certificates_still_refused` cuts every link during a jump in either direction, and fails without the fix. `CertificateTimeTest.*` show that the allowance ends.

## What is no bug

A process that *starts* with a clock outside its certificate's dates refuses to run, and names the reason. It has no other time that it could trust: a peer's word counts only once that peer's certificate has been accepted.
And certificates end by design, which is what shuts a former holder out. A metric and an alert give 30 days' warning.

## Attempt to break it

Servers, a gateway and a Python client made new links in jumps of twenty years ahead, and of two years and three days back. But a second client that a running process makes during a jump gets no allowance. If its own certificate is good by the wrong clock and the servers' are not, it also takes the allowance from the first client, whose calls are then refused once its links break, until the jump ends (2 runs of 2); no answer was wrong. That has [since been fixed](a-new-client-ends-the-allowance.md).
