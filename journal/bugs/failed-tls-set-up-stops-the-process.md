# A connection whose TLS could not be set up stopped the whole process

**Status: fixed.** That connection fails, with a reason, and the process goes on.

## How it showed

Found by the audit before this round, by reading. If OpenSSL could not allocate a session, an assertion failed: in a server, in a gateway, or in the user's own program.

## Cause

`TlsSession` asserted that its set-up had succeeded.

## Fix

Such a session begins with a fault, as it does in a process that is exiting, and every port already closes a connection whose session has one. A context that cannot be made is an error of loading the credentials.

## Cost

None.

## Tests

`TlsSetUp.ALackOfMemoryFailsOneConnectionAndNotTheProcess` fails each of OpenSSL's allocations in turn. Without the fix it aborts.

## Attempt to break it

In three servers and a gateway, OpenSSL's allocations failed at random, from one in 10,000 to one in three, during 720 handshakes. No process stopped, and all served again afterwards. The client library was tried only inside the gateway.
