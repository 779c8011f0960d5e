# P1: with TLS or host names, a child that was forked while the client connected hung for ever

**Status: fixed.** A fork now waits until no thread of the library is in a turn, or in the lookup of a name.

## How it showed

A program made a client and forked eight workers, as a pre-forking web server does. Some hung in their first call, past any deadline. With host names, some were refused for ever.

## Cause

The client's threads went on through the fork. A lock that one of them held stayed held in the child: OpenSSL's, the C library's resolver's, or the guard of a function's static.

## Fix

[`net/fork_gate.h`](../../src/net/fork_gate.h). A thread counts as busy for its whole turn, and while it makes or destroys a client. It is not busy while it waits or runs a callback, so a callback may fork, or
wait for a thread that does. OpenSSL and the resolver also take their locks when a thread ends, so that work is done earlier, while it still counts.

A `pthread_atfork` handler that is older than the library's runs while the other threads are kept waiting. If it calls a client, the fork is suspended for that call, or in the child is ended early.
If it waits for another thread that calls one, as when it takes that thread's lock, the other threads go on after 2 s. That one fork is then as exposed as all were before this fix.

## Cost

A fork waits for the turns in progress, and for up to 2 s for a lookup. Other threads run on during that second wait. A lookup that takes longer is
taken to be waiting for a name server, with no lock held. If it does take the lock at that very instant, the child cannot look up names, and its calls are refused at their deadlines.
Each turn and each callback costs a few atomic operations.

## Tests

`test_workers_are_forked_while_a_tls_client_connects` and `test_workers_are_forked_while_a_client_looks_up_names`, in
[`test_host_program.py`](../../tests/test_host_program.py), both failed without the fix. They use Python, which is built on the C and C++ libraries. `ForkGate` tests the gate alone.
`test_a_fork_handler_that_is_older_than_the_library_uses_a_client` hung in all its four cases with the first version of the fix.

The original reproduction, a minute of masters that each fork eight workers with TLS, now has every worker answered.

With host names, all the workers of 309 masters were answered.

## Attempt to break it

Read: the gate's counters, its two limits of time, and each place that is busy or idle. Run: two threads forked 300 children, with TLS and a host name, while a third made calls and a fourth kept making and destroying clients.
Every child was answered and exited cleanly, and no fork took over 7 ms. The unit tests of `src/client` and `src/net`, `ForkGate` among them, passed under ASan and TSan.

Two things were seen by reading. The 2 s count from the fork and not from the start of the lookup, so while a name server is dead, every fork can wait that long.
That was left. The other was the older fork handler, which is mended above.
