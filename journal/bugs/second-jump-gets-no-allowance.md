# With TLS, no link was made when a jump of the clock came a second time

**Status: fixed.** A process looks at its clock about once a second, and not only at handshakes.

## How it showed

Found by a tester of the ports, in [the fix for certificates during a jump](certificates-during-a-jump.md). The clock jumped by two years for a second, was right for ten minutes, and made the same jump again. That time a handshake was refused, "certificate expired".

## Cause

With no handshake in between, the process never saw the first jump end. It took the second for the same one, whose ten minutes were over.

## Fix

Servers, gateways and clients that use TLS [watch the clock](../../src/net/clock_watch.h) from their loops. To begin the ten minutes afresh after a long silence would have been simpler, but a process with few handshakes would then never accept a correction of its clock.

## Cost

The ten minutes now begin with the jump, and not with the first handshake after it. A client whose loop took no turn between two jumps [was mended later](an-idle-client-confuses-two-jumps.md).

## Tests

`test_a_jump_that_comes_again_has_ten_minutes_of_its_own` fails without the fix.

## Attempt to break it

It was attacked earlier, which showed that an idle gateway was still refused in a second jump. After that was mended, an idle Python client, and an idle gateway with credentials but no `--tls`, were served in a second jump, with the ten minutes skipped. A worker forked in the first jump that made no call before the second was refused, which was mended too.
