# With TLS, a client that was made during a jump of the clock cut off the others of its process

**Status: fixed.** Loading credentials no longer ends [the allowance for a jump](certificates-during-a-jump.md), and is itself covered by it.

## How it showed

Found by a tester of the clocks. A program's clock jumped past the end of the servers' certificates, but not of its own. When it then made a second `Client`, neither could make a link until the jump ended.
If the jump passed its own certificate's dates too, the second `Client` could not be made. No answer was wrong.

## Cause

Whenever credentials were loaded, they were judged by the present clock alone. If they passed, the process forgot its clock's former course.

## Fix

Only the first credentials that a process finds good set the course. Later ones are judged as a peer's are (`net/credentials.cc`).

## Cost

After a correction of the clock, a new `Client` no longer ends the ten minutes in which the wrong clock also counts.

## Tests

`test_a_client_that_is_made_during_a_jump_shares_the_allowance` fails without the fix, for each of its three jumps.

## Attempt to break it

Only read, and no wrong answer was found. One untested lead: during a jump a client's own chain is now judged wholly by the former time if its certificate was good then, so an authority's certificate that was reissued since could keep a new client from being made for ten minutes.
