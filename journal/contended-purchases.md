# Purchases that share hot keys

**Decision.** A write across groups tries its far keys at once, as before, but a try never waits. A key that is busy is left to a *joint attempt*.
That waits for it in the order of the keys, fetches it once for all the home's writes that want it, and decides them in one turn.
Tried pins are out of that order, so a rival that waits for one can have it given up. Nobody times out to begin again.
Two hot accounts went from 75 transfers a second to 55,000, and sales whose counter comes last from 500 to 18,000.
**The aims of 50,000 with one counter, and of 100,000 plain payments borne and twice 0.8.0's, are not met.** [What stood in the way](#what-stands-in-the-way) is below, and [later work](hot-key-first.md) has profiled it.

## The problem

A claim that also counted its event's sales fell from thousands a second to a few hundred or less, and most calls failed. There were two causes.

- A far key stayed pinned from its intent until its resolution, which is three commits. So it served one write in that time.
- Rivals settled by wait-die. The later one gave way, paused for 1 to 5 ms, and prepared all its parts again, while its timeout ran down. There were 271 retries for each payment that was served.

## Options

| Option | Judgement |
|---|---|
| Queues in order, and nothing else | No work is repeated, but a key still serves one write in each turn. It is kept for what cannot be fetched |
| Ship the decision to the hottest key's home | The retry record belongs to the request's own key, which would have to be pinned. A claim's run would be pinned too, and would stop every rival on its row. A transfer has two hot keys. Not built |
| Adds that commute, by escrow | `add` returns its exact sum, so this serves only sums that nobody reads. Not built |
| The key's home runs each home's steps in advance, as if all will commit | One member that fails makes the results of all later ones wrong. Not built |
| One attempt for all of a turn's writes, which fetches all their keys in order | The first model. A group that is away, or one hold that ends, would hold up every member, and the cold keys would be taken while the hot one is pinned. A step may also name 16 MB of values that it does not return |
| Each write gets its cold keys alone, and only contended keys are fetched together | Chosen. A write with no rival goes as before, and a member is ready before it joins, so it can join until the fetch is answered |

The chosen one was first rejected, since members hold later keys than the joint attempt waits for, which can close a cycle. Making those pins revocable ends that.
[The model](../tools/model/contention.h) keeps every promise with that rule, and waits for ever without it.

## What the model showed

- **A home must keep its own keys too.** Otherwise opposite transfers each pin the other's account, and wait for ever. That is only in memory, and keeps out only pins.
- **The order is that of the keys,** and not of their groups, so a move cannot upset it.
- **An attempt that asks for a key again can wait for its own pin,** if an abort is lost. So an attempt that gives up its pins ends, and the next has another ID.
- **Each member meets its own retry record,** and one whose deciding key has moved is sent on.

It does not have shared pins, claims, holds, marks or rescues, nor writes that wait without an attempt. The simulator has those.

## Measurements

Twelve servers on 16 cores of a quiet machine, with real disks, no added delay and 2 million keys. The two builds took turns, three times, and had the same client.
Each figure is what 3 s served (2 s for `buy`), with a timeout of 1 s (2 s), on one cluster and in this order. So each run follows an overload. No answer was wrong.

| A second | 0.8.0 | Now |
|---|---|---|
| `checkout`, 900,000 offered | 274,000, 425,000, 363,000 | 284,000, 375,000, 337,000 |
| `payments`, 100,000 offered | 82,000, 99,000, 92,000; 52,087, 2,736 and 26,587 failed | 96,000, 99,000, 98,000; 0, 8,123 and 12,729 failed; p50 42 to 55 ms |
| `payments`, 200,000 offered | 73,000, 97,000, 102,000 | 114,000, 122,000, 125,000 |
| `payments --counter`, 50,000 offered | 22,400, 30,200, 22,500 | 19,300, 22,400, 21,600 |
| `payments --counter --counter-last`, 30,000 offered | 514, 486, 601 | 13,200, 21,900, 18,300 |
| `buy --counter`, 1,000 buyers | 8,800, 9,500, 9,000 | 22,100, 22,100, 20,800 |
| `buy --transfers`, 1,000 buyers | Calls fail | 54,600, 59,000, 46,300 |

`checkout` is 7% lower by its median, and its runs differ by more than that. So its loss is neither shown nor ruled out, and the same goes for the counter that comes first.
On a full machine, with six servers, 0.8.0 served 161,000, the commit before this work 158,000, and the first form of this work 164,000, in one run each.
Their profiles differed in one place: the way from a write's arrival to its entry took 7.7% of the time, against 4.5 to 4.7%. That is the trial of a write's own steps, and the judging of its holds twice. [Later savings](shared-prepares.md) are elsewhere on that way.

The rest is of the first form, before those savings.
Six servers on a core each, with their data in memory, no added delay, 24 groups, and the clients on two more cores. Each figure is one run of 3 or 4 s, on a machine whose other cores were full. The books balanced in every run of `buy` that ended, and no answer was wrong.

| A second | 0.8.0 | Now |
|---|---|---|
| `buy --transfers`, 500 buyers | 75, p99 3.7 s | 61,000 to 65,000, p99 20 ms |
| `buy --counter`, 500 buyers | 184, p99 3.4 s | 17,300, p99 79 ms |
| Either, with 2,000 buyers | Calls fail | 59,000 and 17,000 |
| `payments --counter --counter-last`, 10,000 offered | 400 served | All, p50 52 ms |
| The same, 20,000 offered | | 20,400, p50 192 ms; 6 calls failed |
| `payments --counter`, 30,000 offered | 25,800, p50 251 ms | 28,400, p50 31 ms |
| `payments`, 50,000 offered | p50 43 ms, 87 µs each | p50 30 ms, 83 µs each |
| `checkout`, 300,000 offered, which is an overload; three runs of 6 s | 264,000, 197,000 and 203,000 | 216,000, 154,000 and 175,000 |

In the last two of those rounds, the commit before this work served 167,000 and 191,000. So about half of that loss is this work's. Its cause has not been found; the trial of a write's own steps is one suspect.

Twelve servers, which had to share the same six cores, and so say little about speed:

| A second | 0.8.0 | Now |
|---|---|---|
| `buy --transfers`, 500 buyers | 133 | 60,700 |
| `buy --counter`, 500 buyers | 209 | 10,700 |
| `payments --counter --counter-last`, 10,000 offered | | 9,400, p50 263 ms; 33 calls failed |
| `payments`, 30,000 offered | p50 7 ms, 183 µs each | p50 11 ms, 196 µs each |

## What failed

| Mistake | What it did | Now |
|---|---|---|
| A member that was refused in time for its caller was kept under its request ID | The library takes a new ID after a refusal. So each retry began again, and found its own last pin busy: 15 attempts for each payment, and 2,800 of 6,000 served | It is kept under its nonce: 0.97 attempts |
| A joint attempt was as old as its oldest member | Homes with a backlog took turn after turn, each for a few members: 10,000 to 15,000 of 20,000 served | It is as old as itself: 20,400 |
| The sweep asked about every tried pin after 50 to 100 ms | In a long queue that is a query for each payment, again and again. Its own gain was not measured | After 16 answers of "open" it leaves those pins for a second |
| A write was taken to fail if the group's rows said so now | An earlier write in the log could make it pass, and it then lost a commit, and its hold | No guess is made about a key that is seen to be changing |
| A joint attempt whose members were all parked, and whose key had come to its own group, ended and began again at once | 27,193 of them in 300 ms. Seed 1123 of that commit never ended, probably for this reason | The line rests for a millisecond, and a story counts the turns |
| A part's time was taken to have been read when it was asked, though it had then waited in a queue | Every hold seemed to have ended, and the second run waited for it to do so. A semaphore with holds of 40 ms served 20 writes a second in the simulator | Such a part is asked again, which tells a fresh time: 40 a second |
| A write with an `insert-any` began again before a second run, and ran its parts in turn | Six prepares for each write at that semaphore | It keeps its pins: four. Alone that gained no speed, because of the line above |
| A part's new holds were reported as it had dated them | They begin with the decision, some milliseconds later | The decision restates them |

A fetch may follow a resolution in the log without waiting for it, and neither waits for a batch. Those gains were not measured apart.

## What stands in the way

- **A turn is two commits, and the members' own work.** It took 4 ms, and about 25 µs for each member, since the members are logged and applied while the key is pinned. So one key serves at most about 40,000 a second, and the wait soars well before that.
- **The wait is half a round of all the groups that want the key.** That was 24 turns here, and would be 48 on twelve servers. Logging the queue in advance would spare each turn one commit.
- **With the counter first, its home coordinates every write,** and that one server is full at 20,000 to 30,000.
- **A plain payment's profile is flat.** Comparing and copying bytes, searching nodes, finding branches and reading steps each take 2 to 6%. Applying the three writes on three replicas is two fifths of it. [Parts share a request](shared-prepares.md) only if one turn has several for one group, which is rare when the load is even.
- **Shipping the decision to the hot key's home would end the rounds,** but the first key's group would have to keep the write, and its retry record, as an intent that moves, marks, cancellations and rescues know of. The library could do it alone for a write with no request ID, by putting the hot key first. That would only trade the second limit for the third.

## What it costs

- A step that makes a hold on a contended key takes a turn of its own, since only the key's group can date it. A semaphore whose holds last 40 ms, asked 200 times a second from another group, serves 40 of those in the simulator, and 24 if a cut divides it.
- A fetched pin holds no change. So if the key's group is lost between a decision and its resolution, an orphan's copy lacks the members' changes.
- While pins wait in a queue, one whose home has died can stay for a second, and not for a tenth.
