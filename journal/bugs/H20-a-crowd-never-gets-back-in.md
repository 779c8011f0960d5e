# H20: with TLS, a crowd of honest clients never got back in after a cut or a restart

**Status: fixed.** A server finishes the handshakes that it has begun before it begins others, and begins the newest first. So nearly all its time
goes on handshakes that end, however many are waiting. A client whose handshakes keep failing pauses between them.

## How it showed

Three servers served 1,500 clients. After a restart, or a cut of 4 s, no call was served again, and each server burned a core.

## Cause

A handshake has two steps at the server, and 3 s for both. Links were served in turn, so each got its first step and expired before its second.
Its client dialled again after 50 ms, and the queue never grew shorter.

## Fix

[`FairQueue`](../../src/net/fair_queue.h) puts a host's second steps before its first steps. Between hosts, a host may get 20 ms ahead in order to take a second step, or
a crowd with one client on each host would all begin before any ended. That credit is bounded so that a stranger cannot starve others with second steps.

First steps go newest first. In order of arrival, the head of an overfull queue is always about to expire. Newest first needs no estimate of how many can end in time:
those that cannot are never begun, and expire having cost next to nothing. It does not depend on clients backing off, which older ones do not.

[`RedialBackoff`](../../src/net/redial_backoff.h) pauses from the second failed handshake in a row: 50 to 100 ms, doubling up to 1 to 2 s. Meanwhile a dial fails at once, as if refused,
so calls turn to other servers. A connection that was refused or never answered starts no pause, and servers never pause for each other.

A dialler also gets a fresh 3 s once a server has proved itself, since the time until then may have gone on the dialler's other handshakes.

## Cost

No format changes. With TLS, a client may take up to 2 s longer to find a server again that was paused or overloaded for several seconds.
A server cannot tell a peer's hello from a client's, so peers have only their hosts' shares, and may need a second try while a crowd gets in.

## Tests

- `FairQueue.ACrowdThatCannotAllEndInTimeWastesLittle`: 4,000 modelled diallers, on 8 to 4,000 hosts, get in within a tenth more than the time that their handshakes take. It fails with one queue in order of arrival, and so does
  `Handshakes.ThoseThatHaveBegunEndBeforeOthersBeginAndThoseGivenUpCostNothing`, which uses the real worker.
- `Handshakes.AClientBacksOffWhileTheyFail` and `Handshakes.ADiallerThatWasSlowToReadAnAnswerStillFinishes`, over sockets, with a clock that the test moves. Each fails without its change.

The original reproduction could not start its clients within the second that it gives them, on a busy machine. With four seconds for that and nothing else changed but the wait before the fault, it showed the bug before the fix: nothing was served for 60 s.
After it, all 1,500 clients were served within 10 s of the restart, and so were 1,500 of the older library. After a cut of 4 s, none was served at 10 s and all at 20 s, on a machine with several times
more work than cores. Each was run once.

## Attempt to break it

Nothing was found, by reading the queue, the choice of which handshake makes way, and the pauses. A server's peers still have no priority over a crowd, as the cost says; no crowd was run again.
Against a server that failed every handshake, the command dialled six times in 2 s.
