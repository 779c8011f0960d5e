# E49: atomics and pins needed group 0

**Status: fixed.** The invariant: whoever sends a request can find its route without group 0.

**Found by** a tester who checked clients' records against the promises, on eight servers. With two members of group 0 killed, every put succeeded, but 38 to 50 of 56 atomics between serving groups were refused until group 0 was back (11 of 56 in 0.8.0). If other servers were then restarted, 1 or 2 of 200 keys stayed pinned, so their gets and a scan failed. No answer was wrong.

**Cause.** A home sends its PREPAREs, RESOLVEs and questions about outcomes by its own server's routes (`home/atomic/requests.h`). It mended a missing or stale route only from the top branch, which group 0 keeps. Only clients could ask the groups instead (H23).

**Fix.** The clients' `Locator` moved to `routing/`, and a server's walker has one too. When a home's own request fails, and the server's last fetch of the top branch has failed as well, it asks the other servers which of their groups holds the key. The request's next try uses the answer.

An answer is only a hint. The highest epoch wins, and epochs rise with each rescue. A group that does not own a key neither prepares it, resolves it nor tells an outcome for it, so a wrong route costs a try and decides nothing. The messages are those that clients have used since feature level 3, which older servers answer too. Nothing that replicas apply has changed.

**Cost.** While both fail, a server sends a round of small questions four times a second. A failed try teaches one route for each of its parts, and keys with no route make one part. So the first atomic over many groups that are unknown to its home takes a try for each, and may time out; what it has learnt is kept. A server does not ask itself, so it cannot find a group whose only running replica is its own.

**Tests.** `AtomicRoutes.AWriteOfTwoGroupsNeedsNoGroup0`, `AtomicRoutes.APinEndsWithoutGroup0` and `AtomicRoutes.AStaleRouteIsMendedWithoutGroup0`. Each fails without the fix. On real servers, the tester's cases then had 0 of 56 atomics refused and 0 of 200 keys pinned.
