# Pins that never ended

**Decision.** Nothing that lasts may stand between an intent and its resolution, short of a group with no majority. Seven seeds showed four such things, and one false alarm.
A server's own fetches of the top branch go round a cut link, also when it knows no leader. A home whose request fails checks its route, as a client does.
A resolution waits for room in the log, in a queue that has room for it beyond any caller's. No erasure is logged for rows that are pinned.
None of the seven lost anything, or gave a wrong answer.

## The causes

Each was traced at 2ac5234. A fix changes a seed's whole run, so each was switched on only once the run was stuck, and was seen to free it.

| Seeds | Cause | Fix | Story |
|---|---|---|---|
| `lasting-cut-link` 3830112; `lasting-one-way-cut` 3830016, 3830112 | The pin's home needed a route to the deciding key. It was a member of group 0 that did not hear its leader, so it knew of none, and refused its own fetch | `Detours::way_to` asks another member | `PinBehindACutLink.*` |
| `lasting-one-way-cut` 3830040 | It did hear the leader, and so sent each fetch into the cut. Only requests between homes took detours | Its fetches take them too | The same |
| `lasting-cut-link` 3830099 | The coordinator's route was stale. The old home knew better, but was cut off from the new one, and a refusal carries no route | `Requests` fetches the route again after a failure | `AtomicStory.AResolutionFindsKeysThatHaveMovedAcrossACutLink` |
| `slow-clock` 8100244 | A pinned row expired, and a read waited for its erasure. The home logged one in every turn, which erased nothing and filled a log of 821 bytes. The resolution was refused for 23 s | No such erasure is logged, and a resolution waits for the log. Either alone frees the seed | `AtomicStory.NoErasureIsLoggedForAnExpiredRowWhileItIsPinned`, `PinAtABusyHome.*` |

## The key that outlived its time

It had not. In `passing-faults` 3821204 a claim gave one value to four keys, and a confirmed `touch` then made one of them permanent. The check noted the *values* of the rows that had to end, and found that value on the touched key.
It always left out touched keys when noting, and now does when looking too. Every other key with such a value still fails it (`WrittenHolds.*`).

## Wrong guesses

- That seed 8100244 waited for room in the table of request IDs, which was full, and then that its wait queue was. Neither fix changed the run. The queue's reserve stays, since a resolution now waits there, among the calls that wait for it.
- That the stale route's story would be easy to fail. A server that looks for branches to join happens to fetch their neighbours' routes, which hid the bug in a top branch of one leaf.
- To pass a resolution on from a member that has lost its leader would also have freed 3830099. It was not built: during an election two such members would pass it to and fro.
