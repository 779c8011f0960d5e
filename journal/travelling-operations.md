# Claim, take, count and delete-range

**Decision.** An operation that goes through many groups is a chain of *visits*. Each visit is an ordinary write, with an ordinary retry
record at the key where it began, and its result names the next place. A retry follows the chain, so nothing new has to be cut or
moved. A visit deals with all that its group has of the operation, not only with what comes next. A claim is decided by the group of its run, and pins no
seat. A run that reaches beyond one branch is tried as an ordinary atomic write.

## The problem

400 buyers of "the best four together" took 30 s with scans and inserts, and made 133 writes each, since all went for the same seats. The search
has to run where the seats are. But seats lie in many groups, and those are cut and moved while a call is retried. A claim that passed a full
row and succeeded in the next must not succeed again when its retry finds the first row free. A repeated delete-range must not remove later writes.

## Where to record that a group was passed

| Option | Verdict |
|---|---|
| A table of ranges, each with the ID that passed or cleared it, cut and moved with the keys | The first design, and not built. It is a third kind of record, with its own bounds, purge, export and salvage |
| A record at one key, which holds the next place | Built. Sessions, callers' IDs, moves, bars on dates and bounds all hold as they are |
| No record: the client asks each group in turn, and a *no* is a read | Not built. It is safe for the library's own retries, but not for a caller's ID that another process repeats |

A point record is enough because every attempt starts at the same first key, and learns each later key only from a record.

Three things that looked right were not:

- A new session ID for each leg, when the client takes over from the homes. A late attempt may get further than the one that was answered, and both would claim. So the ID stays while any attempt is in doubt, and is drawn anew only at a place that no home sends anything past.
- Drawing the library's own request ID afresh for each attempt, as other writes do. The ID that an unknown claim returned then had no record at the first key. It now stays, and a claim begins again if a group refuses its date.
  A delete-range did so too at first, and would have cleared its first part twice. It now goes on, and returns no ID.
- One caller's ID for all visits. Overlapping spans come to a key twice, and an ID on another key is another request. The ID is varied with the visit's number.

## What was measured

One machine of 32 cores, three servers, `--rtt-ms 2`, ten million keys in about 450 branches of 12 groups. **Other work kept the machine's load between 60 and 80**, so
the times are high, and only large differences mean anything. Rivals are 400 claims of four seats with a time to live, from one client, in 80 rows of 20 over four groups; the figure is the median of nine rounds.

| | First version | Now, in two runs | Aim |
|---|---|---|---|
| A claim of four, idle; an insert | 7.8 ms; 7.7 ms | 7.7 ms; 7.7 ms | The same |
| Rivals, with 20 neighbouring rows in each group | 179 to 334 ms in three runs | 125 and 197 ms, at best 103 | 100 ms |
| The same, each with a limit in another group | 273 to 282 ms | 201 and 249 ms | |
| Rivals, with every row in another group than the one before | 1.7 to 1.8 s | 1.3 and 1.5 s | |
| 400 inserts with a time to live, for comparison | 17 to 50 ms | 10 to 50 ms | |
| Deleting ten million keys | 4.6 s, about 450 visits | **0.54 and 0.82 s**, 46 visits | 2 s |
| The slowest put meanwhile | 25 ms | 32 and 29 ms | |
| Counting them | 2.8 s | 2.4 and 2.7 s | |

**Delete-range.** The guess was that reading leaves was the cost. Doubling the pages of a visit to 2,048, loading them all at once and not listing the rows for mirrors gained nothing together: 4.65 s. The cost was a commit for
each branch. Clearing all of a group's branches in one visit, and carrying the list of what is cleared, gave the whole gain.
Leaves are still read, because a group keeps its number of rows and inner nodes hold no counts. Counts there would make every insert rewrite its whole path.

**Rivals.** There were 43 refusals for overload in 100 claims, each followed by a pause. The guess was that 400 lists of spans filled the link between two homes. A home now hands such a claim back to its caller, and a claim drops the spans that it
has passed. These two were measured only together. The refusals went to none in one run, and in the next there were as many retries as before, so **the gain is not shown** and the cause is not known. A server also refuses
operations once a turn has lasted 25 ms, which it may on a machine this busy. This wants measuring on a quiet one.
The least that they cost is a confirmation and a commit at each of four groups, a client's window that opens from 16, and parsing the spans five times a visit.

Rows that alternate between groups stay slow while they are all being sold at once: the last buyer passes 79 rows that were each free when it last looked, and each pass is a commit. Spans that are full
already are noted ahead of their turn, so 4,096 of those in two groups cost under 100 writes and not 4,096.

**Count.** Loading 2,048 leaves ahead and not 32 gained nothing (2.74 s), and was taken out. It too pays a round trip for each branch.

## Shipping against fetching

100 buyers in one client each buy the next four seats of one long row, again and again, for 2 s, with a time to live. One kind claims, from the seat of its last purchase on. The other scans for the last sold seat, and sends an atomic write
of four inserts. The machine was as busy as above.

| | Purchases a second, in three runs | Tries for each |
|---|---|---|
| `claim` | 6,900 to 7,500 | 1.0 |
| A scan, and then `atomic` | 61 to 69 | 82 to 100 |

All that fetch see the same free seats, and one wins in each round of a scan and a commit. They did not back off or choose at random, which would waste less but sell worse seats. The claims were bounded by their own latency, with 100 in flight.

## Passing sold seats

With a thousand buyers on one span, 73% of the servers' time went on finding present the seats that had been sold since each claim left. Every run cost a search of its leaf. A visit now guesses that a new leaf has no gaps, and compares only the key
at each guessed index. With 256 buyers, sales rose from 8,800 a second to 17,100 and 19,400. With 1,024, calls had timed out, and now 10,000 a second are sold. The work is still quadratic in the rivals.

The 400 rivals above still took 113 to 207 ms in ten rounds, with a median of 143 and no retry, on a machine that was also building. So refusals are not the cause of that miss.

## Runs at a border

A run across a cut could have had intents of its own. Instead the visit stops at the border, and the client sends the inserts as an atomic write, under the ID of the next visit. Only the buyers who reach that very run pay for it.

`leave_no_single` needs "the neighbour is present, or it and the next are absent", and steps have no *or*. The client tries one and then the other. The first version passed the run over when the key beyond the neighbour was named as
failed. But a failure names any one step, and the neighbour may have been present too. `ClaimStory.ACutChangesNoAnswer`, which holds every pattern of seven seats with cuts against the same without, found that. A read of both keys at one instant now decides.

## A bug that the simulator found

With `leave_no_single`, a claim took an ended hold beside a run for absent, answered sold out, and left the row there. A read may find a hold for 100 ms after its end, so a key that was seen gone came back, in one seed of 1,700. The visit now erases such rows, as a take does.

## A call that says it did nothing must bind nothing

In seed 7002172 of `wrong-clocks`, a take passed its first group, and the second called its request ID dated in the future. The call ended as bad input. A second later another call with that ID followed the recorded pass,
and skipped a key that had been written in between. Refusals did the same, which the guarantees listed as a limit and the checker excused.

| Option | Verdict |
|---|---|
| Take the passes back | A late attempt may be beyond them, and could then succeed beside a later call |
| Excuse bad input too | The caller was told that nothing had changed |
| **End as *unknown*, if the caller has the ID** | Chosen. It means "repeat with this ID", and the checker's excuse is gone. An ID that the library made is simply not returned |

A refusal from a later home does not say that the first was passed. So a call with its caller's ID hears of its first pass itself, which costs half a round trip, and homes send it on only from there.

## Cancelling what has gone on

An unknown write is cancelled at its key, but a home may have sent a take on from there. It could then remove a row that the same client wrote afterwards, and hand it to nobody.

| Option | Verdict |
|---|---|
| Homes send nothing on | The simplest. It costs half a round trip for every group that is passed |
| Cancel at every group ahead | A record moves with one key, and the client cannot know at which keys visits begin |
| A cancellation that homes send on | A new feature level, and so no help during an upgrade |
| **Cancel, repeat the visit to read its record, and follow that** | Chosen. Only the client changed |

The trap is that the session's next write acknowledges the records that are to be followed. So the abandoned write keeps its number, and a session that it holds up for a second gets no more writes.

## Not done

Cuts by load still fall inside rows of seats.
