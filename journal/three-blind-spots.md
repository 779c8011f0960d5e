# Three small defects that made load look other than it was

A client shares a turn's demand among its attempts, 64 calls on each, where it put all on the first.
A chunk of a load, and a slice that moves, are no longer timed as writes.
A top leaf that has not changed is not learnt again, and calls that fail check it at most once a second.
The first two blinded the balancer in an opening and after a load. The third made every timeout dear, in an overload.
The figures are of trials on 9b24df91, on 12 cores of a shared machine, with a steady sync of 0.5 ms.

## A saturated home believed that it was idle

A client tells of its queue in `Continuation.demand`. It put all the calls since its last send on one attempt, and a home believes 512 at most. So the longer a home's turns grew, the more was cut off.
In the traced failure a home was 100% busy, with 200,000 calls queued for it, and rated its load at 0.2 to 0.5. It moved nothing, while five servers had room.

| `drop` at 850,000, on 6 servers with 5 clients | Runs with failed calls | The median opening's slowest call |
|---|---|---|
| Before | 4 of 6 | 216 ms |
| With the excess carried to the next attempts | 0 of 5 | 56 ms; the worst of 25 was 691 |

Raising the home's bound was not tried: it is what keeps one caller from moving any range that it likes. The defect needs fast clients, so it probably matters less with many slow ones.

## A load's cost was taken for a write's

After a load, servers believed that a write cost 400 µs, against about 10. Four homes dealt out their keys at once, and filled all targets with load that did not exist.
At 600,000 a second from a cold start, on 8 slowed servers, the slowest call took 234 to 1,006 ms in 11 runs. It took 176 to 388 in four runs once only writes were counted.

## Each timeout cost its client 56 µs

A call that has timed out checks the top leaf that has its route. An unchanged leaf was then learnt again, in 27 µs, and a whole table was built from it to look up one key, in 29 µs.
In an overload on a fleet, clients made 0.19 such checks for each call. The look-up now takes 0.44 µs, and the leaf is learnt again only if the route has been trimmed.

A server answers such a check from a copy that may be a second old, so a client whose own copy is younger than that now uses it. A route that only the top branch can correct may so stay wrong for a second longer.
Simply skipping the check would have been wrong: a route that [the top branch contradicts](../src/routing/routes.h) yields only when it is compared with a fresh copy, and other fetches can keep the copy fresh for ever.
While fetches of the top branch fail, every doubt still makes one, since their failures are what sends a client to ask the groups. This part's gain was not measured.
