# The checker ran out of time on a history with hundreds of unknown writes

**Status: fixed for the simulator.** The run was right, and so was the product; the search for an order was too slow.
The simulator now tells the checker which unknown writes took effect, and when. The checker tries that narrower history first.
It still has to find an order, so a wrong hint can cost time but never hide a violation.
Histories of real processes have no hints, and for them *undecided* stays possible.

## How it showed

CI refused ef5fecf1 with `Seed 687 FAILED: CPU time limit exceeded`. The simulated part takes about 2 s, and a debugger found the rest in `has_likely_order`.
One client had drawn a timeout of 15.6 ms, about one round trip. So 820 calls ended *unknown*, 619 of them batches and claims, many of which add to the same few counters.
One seed in nine has a client with a timeout under 30 ms, so any change of timing could make another such history.

## Causes

1. Choosing which unknown writes ran is NP-complete, and the simulator made the checker guess what it could have known.
2. `MoveFinder::is_useful` looks at every open access of a key, and that work was not counted. The first guess took 10 s for its 200,000 steps, and so would have taken about 1,000 s for its 20 million.
3. After the quick round each guess had all 20 million steps, though a later guess might need only a few more than it had had.

## Attempts

Hard histories came from seed 687, which is checked three times, and from runs in which half of the clients were given 5 to 30 ms.

| Attempt | Result |
|---|---|
| Count that work | The first guess takes 0.3 s. No guess decides 687's third history in 200,000 steps. Kept |
| A round of two million steps in between | With that, and with hints that were wrong and so of no use, 687 passed in 37 s. Kept |
| Restart the local search with other random numbers | One in eight decided that history. Not kept |
| Let the local search vary when writes go stale | It helped one history of eight, and harmed one. Not kept |
| Hints by nonce, one time for each call | Wrong too often: a write below feature level 4 has no nonce, and a claim's run was still open. A hint that a load goes stale at its effect also hid orders |
| Hints by request ID and key | 687 takes 2 s in all. Of 48 hard seeds, 45 are decided by the first guess or soon after, and three with a longer delay |

Three details of the last mattered: spans that overlap list one run twice, a claim's steps that only read are no effect, and a load skips rows that have ended.

## Fix

`base/write_observer.h` has one pointer, which only the simulator sets. The client's engine tells it the request ID of each attempt, and a group what it has carried out
(`group/observed_effects.h`). `sim/write_trace.h` puts that in the history, and `check/hints.h` makes each unknown write definite or drops it. Runs are the same as before, by their trace hashes.
A server pays one test of a null pointer for each write, and a client two.

## Tests

`JointSearchTest.HintsDecideWhichUnknownBatchesRan` is undecided without hints. `NoHintChangesAVerdict` holds right and wrong hints against the brute force.
`WriteTraceTest` requires the right hints for each kind of write, since a wrong one would otherwise go unnoticed.

## The time of other seeds

Of the first 469 seeds before the fix, the slowest took 6.3 s and the next 4.7 s. Their profiles are flat: they are long runs, and neither spins nor storms.
With hints, 1,148 seeds below 12,289 that have a client with under 30 ms all passed, the slowest in 7.4 s.

One other sort of hard history remains. `five-zone-and-one` 5 took 13 s before the fix and 19 s after it, most of that in the checker. Its search sticks at a count among holds that may have ended, and there are no hints for expiries.
It took 23 s while every delay of the hints was tried in every round. A longer delay is now tried only if the shorter leaves no order.

Without hints, 46 saved histories were checked before and after. One that had no verdict in the 25 s allowed now has one, and 687's third still has none. One went from 1.5 s to 6.2 s, and two from 13 s to about 1 s.

## Watchers that are slow

With timeouts of 5 to 30 ms, a few runs in a thousand end with "A watcher never saw the last writes". In the one that was looked at, the watcher's client had such a timeout, and its calls were refused for it one after another.
That may explain two of [the four seeds that were only slow](../measurements/seeds-of-0.7.0.md). Drawn by today's code, 41001938 has a client with 20 ms and paths that lag by up to 76 ms, and 41101857 one with 121 ms and 47 ms.
They were not replayed at their commit, and the other two do not fit. The simulator was left as it is.
