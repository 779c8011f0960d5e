# Catching stale reads in the simulator

*These bugs are now planted in [mirrors](mirrors.md#would-a-stale-read-be-caught), with six more.*

A read may share a fetch, its client's version check or a relay's, but only one that leaves after the read began.
Breaking that rule, or vouching for a sealed leaf, was caught by at most one seed in a thousand.
Each of the four is now a planted bug, with a directed test that fails when it is planted.
In two runs of five, readers race writes over paths that are slow in one direction, and the run arranges what one kind of sharing needs.
Each bug is now caught by one seed in 14 to 50.

## The problem

A review changed `Fetches::index_for` so that a read joined a leaf's fetch from an earlier turn. No unit test and none of 4,096
seeds failed. A stale read needs an answer that is still on its way while a whole write is made and acknowledged, and then
a read of that very key by that very client. The simulated network gave every path the same delays, so an answer
nearly always beat a write, which takes four or more hops; and keys were chosen at random.

## What was tried

Seeds that broke a promise with the bug planted:

| | `join-sent-fetch` | `join-sent-check` | `join-sent-relay-check` | `vouch-for-sealed-leaf` | Of |
|---|---|---|---|---|---|
| Before | 0 | 0 | 1 | 1 | 1,000 |
| Slow paths, and a read as each write returns, in half the runs | 0 | 10 | 1 | 1 | 300 |
| And one policy for all of such a run's clients; small bounds | 1 | 4 | 1 | 1 | 300 |
| And that read a microsecond later | 3 | 17 | 3 | 13 | 300 |
| **And a tree and load that suit the policy, in two runs of five** | **19** | **36** | **29** | **10** | **500** |

The last row was measured after other changes to the cluster, so it is not only the effect of its own.

## Wrong guesses

- **That the tightest race is the best.** The second read began at the very instant at which the write returned. The checker
  takes two such calls to overlap, so the stale answers that the race had been built for were all legal.
- **That a client with the policy `fetch` fetches leaves.** Counting showed that it mostly fetched roots: in eleven runs, 3,200
  leaves and 9,700 roots. Forced moves had cut the tree into branches of one leaf, and a root is a hint, which is checked afterwards. So
  those runs move little, and have small nodes and a cache of a few copies.
- **That more moves help every bug.** They help only the sealed leaf.

## What it costs

In a run with races all clients but the first have one policy, so mixtures of policies come in three runs of five, and no longer in all.
A fault in the catalogue was weighed instead of a property of the run. It would have been one fault of some thirty, in a third of the runs.
