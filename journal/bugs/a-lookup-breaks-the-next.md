# With DNS names, a cluster never healed after a cut, and a client's program lost its own DNS

**Status: fixed.** A lookup's thread leaves the C library's resolver uninitialised, as the library itself does.

## How it showed

Found by a tester of the connectors, and caused by the fix of [P1](P1-child-of-a-fork-hangs.md), so no release had it. With servers named by a healthy DNS, no link was made again after a cut of 6 s. A running client was refused from the fifth rolling restart.
After one call of the library, a new thread of the user's program could not look up any name. Names in `/etc/hosts`, which the tests used, were not affected.

## Cause

That fix closes the thread's resolver early. It left the state marked as initialised, with no name servers. glibc keeps that state with the thread's stack, and the next thread to use the stack inherited it.

## Fix

`look_up_once` clears the mark too.

## Cost

None.

## Tests

`test_a_lookup_leaves_the_next_thread_able_to_look_up` fails without the fix. It runs real name servers in a namespace of its own, and is skipped without root.

## Attempt to break it

A tester tried it on real processes. The three reproductions (cut, restarts, host's own thread) pass. With TLS, eight changes of address under a lagging DNS failed none of 13,275 write-and-read pairs.
