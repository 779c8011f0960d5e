# P4: a program crashed at exit while its TLS client was connecting

**Status: fixed.** Just before OpenSSL frees its state, the library waits for its threads' turns to end, and from then on calls OpenSSL no more.

## How it showed

About one program in five died of a signal, if it returned from `main` within 5 ms of opening a client.

## Cause

OpenSSL's exit handler freed its state under the client's thread.

## Fix

An exit handler in [`net/tls.cc`](../../src/net/tls.cc), registered after OpenSSL's so that it runs before it. It uses [the gate of P1](P1-child-of-a-fork-hangs.md). Telling OpenSSL to register
no handler would not do, since the program may have used OpenSSL first. The threads are not stopped, so a client can still be destroyed later in the exit.

## Cost

From then on, calls over TLS fail at their deadlines. That concerns exit handlers and destructors that were registered before the first TLS client was made. They
used to run on a freed OpenSSL.

## Tests

`test_a_program_exits_while_its_tls_client_connects` exits 100 times, at delays of up to 5 ms, with and without the program's own use of OpenSSL. Both cases failed without the fix.

In the original reproduction, none of 400 C programs now dies.

## Attempt to break it

Read: every call of OpenSSL in a client, and the statics that its thread uses during an exit. Run: 150 C++ programs exited at delays of up to 30 ms, with TLS, a host name and eight calls always in flight.
None crashed or hung, and under TSan none reported a race. Such a program may print a warning that its connection was closed because it is exiting.
