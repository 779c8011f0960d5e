# Purchases that share hot keys

**Decision.** Writes across groups are to wait for keys in the order of the keys, in a queue at each, and never to start again.
A home is to make one attempt for many requests: it fetches each far key once, and decides them all in one entry.
[The model](../tools/model/contention.h) keeps every promise in six small scopes, and breaks one without any of ten rules.
The servers do not do this yet, and nothing here has been measured on them.

## The problem

A claim that also counts its event's sales fell from thousands a second to 24 to 38, and 1,000 calls made up to 16,408 attempts. There are two causes.

- A far key stays pinned from its intent until its resolution, which is three commits. So it serves one write in that time.
- Rivals settle by wait-die. The later one gives way, pauses for 1 to 5 ms, and prepares all its parts again, while its timeout runs down.

## Options

| Option | Judgement |
|---|---|
| Queues in order, and nothing else | No work is repeated, but a key still serves one write in three commits |
| Ship the decision to the hottest key's home | One hot key would be as fast as in one group. But the retry record belongs to the request's own key, which would have to be pinned, and a transfer has two hot keys. Not modelled |
| Adds that commute, by escrow | `add` returns its exact sum, so this serves only sums that nobody reads. Not modelled |
| Many requests share a pin, and each takes its other keys alone | One decision then waits for members that hold later keys than others still lack, which can close a cycle. Rejected by that argument |
| One attempt for many requests, which takes all their keys in order | Modelled. A key serves a whole batch in three commits, and the batch shares its prepares and resolutions |

With H homes that take turns at one key, and three commits of c seconds each, a rate of R needs batches of 3cR. That is 300 requests for 50,000 a second at 2 ms, and each waits for about 3cH.
So shipping may still give the shorter wait for a single counter. Only a measurement can tell.

## What the model showed

- **A home must hold its own keys too.** Otherwise opposite transfers each pin the other's account, and wait for ever. A hold is only in memory, and keeps out only pins, so a counter in the deciding group stays as fast as it is.
- **The first tries may go out at once,** so that a write with no rival takes no longer than now. They must never wait. After a busy one, the attempt lets go of its later keys, and takes them in order.
- **The order is that of the keys,** and not of their groups, so a move cannot upset it.
- **"Open" must be said of an intent, and not of its attempt.** An attempt that lets a key go will ask for it again. If the abort is lost, and the sweep is told "open", the attempt waits for itself. Today a timeout ends that. An intent whose answer is still on its way must count as open.
- **A resolution must carry the key's last value,** since that depends on which members passed.
- **Each member meets its own retry record.** One whose deciding key has moved is left out of the decision, and sent on. Only the anchor's move ends the whole attempt.
- **A queue is lost with its home,** so its waiters must learn of that and ask again.

The scopes have three keys, up to three requests, four attempts and up to three faults or repeats, and 30,000 to 2.7 million states. One with a move, a failover, a duplicate and a repeat together did not end in 200 s.

## Not yet modelled

- Shared pins, claims, holds that end during an attempt, marks and rescues. A decision is logged and applied in one step, and a move has no seal. [The older model](../tools/model/batches.h) has most of these, for one request an attempt.
- A member that its caller gives up, and a write whose own group says no before anything is pinned.
- A group that is away. One member's key there would hold up all the others, so the attempt must be able to drop that member.
- Parts of several keys. An attempt that falls back takes one commit for each group of its later keys, which may be slow for a batch that touches many.
