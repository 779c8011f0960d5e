# Clients that are copied

**Decision.** A retry record is filed under its request's fingerprint as well as its number. A forked child builds a new engine at
its first call, and never touches the one that it inherited. A client that has not run for a second draws a new peer ID, which
is how the copies of a virtual machine come apart. It stands, and [copies whose clocks have not moved](bugs/L12-cloned-client-gets-anothers-value.md) are now told apart too.

## The problem

A client made before `fork()` gave each child the same session and the same next number. The second child's write found the first's
record, was told "done", and was never made. A cloned virtual machine does the same, and no system call tells a process about that.

Reading on showed a sibling that is as bad. The copies also share a peer ID, and number their calls alike. A server sends replies to
the newest link with that ID, so one copy could take the answer to the other's lookup of a different key, or let go of the other's lease.

## The record

| Option | Verdict |
|---|---|
| Store a fingerprint, and answer "ID reused" on a mismatch | Two copies can use one number in different groups. When a move brings both records together one must go, and its write could then run twice |
| **File records by number and fingerprint** | Chosen. Both writes run, and each has its record. It also mends clients of the old library that fork |

The fingerprint covers the key, the request and its date. A copy that falls behind the other's acknowledgements is told so, and starts a new session.

## The fork

Failing plainly would have been allowed, but servers that fork their workers are common. A child cannot destroy what it inherits: the
thread is gone, a lock may be held, and closing a TLS link or changing the shared epoll set would harm the parent. So the child
leaks it, sockets included. `pthread_atfork` counts the forks, since a process ID can repeat in another namespace.

## The clone

| Option | Verdict |
|---|---|
| A nonce in every write, and a salt in every call's number | Bytes on every operation, old servers with TLS would hang up on the new field, and the leases would still be shared |
| A new identity whenever a link is lost | Every client would lose its replies in flight at each fail-over |
| Servers notice two live links with one ID | Only after wrong answers were possible |
| **A new identity after any sleep of over a second** | Chosen. Nothing is in flight by then, and no lease is alive, so it is free |

The session is kept, or a client that writes every two seconds would leave 300 of them behind. Its numbers skip ahead at random instead.
Without the new identity, two simulated copies that inserted the same seat with the same value were both told "done".

A copy that resumes with both of its clocks where they stopped is not noticed. Its writes are still its own, unless they are identical
to another copy's to the millisecond, but it may get another copy's replies. Leases already exclude such a machine.
