# Checking histories over several keys

**Decision.** The keys that batches, claims, takes, counts and range deletes name are checked in one
depth-first search, and all other keys one at a time as before. Each dead end names the keys that are to blame, and
the search goes straight back to the last write of one of them. It first looks for an order in which unknown writes
take effect near their calls, and only then for any order. A pass is always an order that was found, and a violation is
always proved by the exact search.

## The problem

Linearizability can be checked [a key at a time](checker.md), and strict serializability cannot: a reader that sees half of
a batch is right about each key. In the simulator's histories one count or range delete names nearly every key, so
splitting into connected parts gains nothing.

## Options

| Option | Why not |
|---|---|
| Wing and Gong's search over all keys, as it is | After one wrong guess it tries every interleaving of unrelated keys. Not built |
| A graph of dependencies, as Elle builds | It needs a known order of each key's versions. Absence, counters and holds have none, so it would be sound but miss violations. Not built |
| Solve each key alone, and branch on the instants of batches where the orders disagree | An unknown `add` does not fit the search of one key, and each conflict solves a hot key again. Not built |
| An SMT solver | Hundreds of thousands of reads a seed, for tens of thousands of seeds. Not built |
| **Backjumping on blamed keys** | Built |

## Why it is exact

Forgetting keys only relaxes a history. A dead end with blame *S* claims that the history *restricted to S* has no completion from
the present state. A move that wrote no key of *S* can only have made that easier, so it is skipped on the way back.
At a move that did, the search tries every move of the restricted history, and a move that is possible there but not in the whole adds the key
in its way to *S*. So *S* grows only for a reason, and the dead end is remembered by a hash of *S* alone.

Counts and passed-over runs are not reads at one instant. Each is a set of *sightings*, of which so many must hold at
instants of their own: a count of *n* among *k* keys sights *n* present and *k − n* absent.

A brute force that shares no logic with it, and tries everything at every millisecond, agreed on 300,000 random histories of up to nine
calls. The test runs 4,000.

## Unknown writes are the hard part

Histories of 5,000 to 10,000 calls from a correct index, with 8 to 10 hot keys and up to a tenth of the writes unknown, and a limit of a million steps:

| Search | Gave up |
|---|---|
| Exact | 9 of 100 |
| Exact, trying the youngest unknown write first | 11 of 160 |
| First with unknown writes going stale after 2 and then 16 later accesses to one of their keys | 2 of 2,000, both with a tenth unknown. A history takes about 0.05 s |

An unknown batch of blind puts can happen at any time for ever. With two of its keys blamed, no local rule shows it to be useless,
since it may be needed before a write of one key for the sake of a much later read of the other. So refuting one wrong guess
tried every subset of some dozens of them. I had guessed that the order of trying was at fault, and it was not. A stale write is
still tried where the due access asks for it, so a late one costs nothing.

## What the simulator's own histories added

About one seed in 200 took the checker over four seconds, and some took minutes. Each had one of four causes.

| Cause | Remedy | Gain by itself |
|---|---|---|
| A counter shows that three of eight unknown batches ran. Proving an earlier guess wrong tries every three | The likely searches leave a move after 30, and later 1,000, dead ends | Over 8 s to 0.014 s on the one such history |
| A count needs 200 of the ended holds to be gone, and the search picked any | It tries the earliest end first | Over 20 s to 3.9 s on the one such history |
| Two batches in flight were placed too early, and going back a few moves tries every old unknown write as a way out | Some likely searches never use a stale write | Over 30 s to 0.03 s on one history, and 10 s to 0.2 s on another |
| Two long counts overlap an unknown load or a range delete. Choosing the keys that each found is a search over subsets | The local search below. In runs with loads or range deletes, the workload's counts cover at most 16 keys, until a final one of all | |

Trying the first key of an unknown take or range delete before its last changed nothing that I could measure.

## A local search for what was left

One of 2,000 new seeds took over a second, and none was undecided. But a seed's workload stays the same when a change of code alters its timing. Five seeds that had once been slow were each run with 40 timings, and 22 of those
histories were hard; most had no verdict after 10 s. Each was stuck at a count, which blames all its keys. With a range delete in flight, every subset of those keys is tried before the search goes back to the move that was wrong.

The local search keeps the longest order so far. After some dozens of dead ends it goes to a recent write of one random suspect key, tries another move there, and then repeats its earlier moves where it can, as SAT solvers save phases.
It can only find orders, so nothing is checked less.

| Of those 22 and two older histories, with one setting | Decided |
|---|---|
| The local search, in a million steps | 19 |
| It also tries stale writes after 100 changes in vain, and then accepts a shorter order at every change; two million steps | 23. One slid back to the start |
| It accepts a shorter order only once in 300 changes; four million steps | 24 |

The checker allows 20 million steps. It then decided 40 new timings of each of three hard seeds, of which two took it over 10 s. The problem is NP-complete, so *undecided* stays possible.

## What is not checked

What an unknown claim or take passed over, and that two different unknown takes or range deletes with one request ID do not both run.
A sold-out claim costs a sighting for each run of its spans, so histories with very many of those over large spans are slow.

## Loads and delete-ranges beside counts

Seed 5 of `five-pairs`, and of `lasting-loss-of-large-packets`, was undecided on 95aa7e7c after 20 million steps. In each the search stuck at a count, over keys that a delete-range of some 70 to 100 ms was erasing; in the first, a load overlapped too.
Such a call writes each key at an instant of its own, and a count blames all its keys, so the search had to guess a subset. The simulator's hints covered only writes of unknown outcome.

Now, if a round of searches decides nothing, each key of a load or delete-range that is done is narrowed to the moment at which a server applied it. Both histories then have an order, so both were right. For the second that took under a second, where the whole first round takes 8 to 10.
The narrowed interval lies within the call's own, so any order that is found is one of the whole history, and a wrong hint hides nothing. It is tried last, so every history that was decided in its first round is searched as before.
