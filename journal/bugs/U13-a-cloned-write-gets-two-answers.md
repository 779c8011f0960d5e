# U13: a write in flight when its machine was cloned could be told both no and done

**Status: fixed.** Every write whose condition fails is logged again, and leaves a retry record.
Servers ignore the mark `may_lose_unlogged`, so the clients of 0.6.0 and 0.7.0 are safe too.
The client's rules for such answers, their model and four planted bugs are gone.
It costs a commit for each loser, which [doubles the logged writes of `onsale`](../unlogged-losers.md).

## How it showed

[An attempt to break quick answers](../measurements/attempts-to-break-quick-answers.md) found it by reading. One copy's insert was told *no*, which left no record. The seat was then freed, and the other copy's retry won.

## Cause

A client accepted an unlogged no if none of *its* attempts was in doubt. It cannot know of a copy's.

## The argument that failed

At first it was left, since each answer is linearizable in its own call, and a clone made a moment earlier would give the same two answers.
A tester of time read the documents of 0.4.0, and judged otherwise. A retry "gets the first attempt's result", with no exception for clones. Nor are the copies two calls: if the shared attempt wins, both are told done.

## Why nothing smaller works

After an unlogged no, the cluster's state is the same as if that attempt had been lost, and the retry of a lost attempt must be able to win. A record in the home's memory would not survive an election.

## Test

`Loser.WhoseNoWentToAnotherCopyOfItsClientGetsTheSameNo` failed before the fix. A first version used two simulated clients with one seed, but their writes were not taken for one.

## Cost

`scripts/measure --row busy --quick --batch-ms 1 --rate 700000 --ramp --warmup 5`, on a virtual EPYC of 32 cores. Three runs of each commit, in turn, had no error and no wrong answer.

| Commit | Writes' p50, ms | Writes' p99, ms | Servers' CPU for a call, µs |
|---|---|---|---|
| e31b0a27, before | 3.3, 3.1, 3.0 | 8.1, 6.6, 6.2 | 15.5, 15.6, 14.9 |
| 92950d41, after | 4.6, 4.6, 4.5 | 7.3, 7.3, 7.0 | 15.9, 15.8, 15.6 |
