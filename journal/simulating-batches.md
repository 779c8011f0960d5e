# Operations of several steps in the simulator

**Decision.** In half of all seeds, of every kind of run, each client has one to three more lanes that make only batches, adds, touches,
claims, takes, counts and range deletes, on the keys of the other calls. The other lanes keep their rate, and a seed without
these lanes draws what it did before. Every run ends by checking that no home has a pin or a commit record.
This found two ways for a key to stay pinned for good, and one wrong answer. All three are fixed.

## Why lanes of their own

Taking a share of the existing lanes would have made every older rare path and planted bug rarer. A client's lane
also stalls for as long as a batch waits for a pin, which would have thinned the other calls most during faults.

## What it found

| Seen as | How often | Cause |
|---|---|---|
| A commit record that was never dropped, or a key that was pinned for good | 8 of 800 seeds | When one resolution of a commit was refused, the next sweep sent all of them again in the same order. With room for one at the target, the same one was refused for ever |
| The same, under `lasting-one-way-cut` | 1 of 8 | Homes asked each other directly about intents, so one cut link between two of them was enough |
| A count or a scan found a hold that a claim had taken for gone | About 1 in 1,000 | To leave no single, a claim judged by a hold beside its run that had ended, and did not erase it |

Reading the client found a fourth, which no seed met: a range delete whose request ID changed half way began again, and so could clear its first part twice.
Five [chosen schedules](../tools/sim/hostile_batch_test.cc) found nothing. [The model](model-of-batches.md) could have found none of these four.

## Seeds, after those fixes

About half of each row's seeds have the new operations.

| Runs | Result |
|---|---|
| `passing-faults`, from seed 1: about 3,400 of 4,096, until a time limit. From seed 20,001: 2,400 | No wrong answer, and nothing pinned. On seeds 2236 and 21089 the checker was stopped after a minute. It has been mended since, and passes both histories, the second in 18 s |
| `passing-faults`, from seed 30,001: 1,600, on later code | All pass |
| Each other kind: 96 seeds, or 32 of each `lasting-` kind | Three fail, and none of those has the new operations: `brief-jumps` 147 (a hold 2.6 ms late), `staggered-restore` 158 (a route to a group without those keys) and `lost-servers-return` 1005 (a load skips rows that have not ended) |

The first row, and the first 60 or 20 seeds of each other kind, left out the stage that outlasts holds wherever that would have waited ten simulated minutes.
Two batches of 400 seeds each reached all 242 rare paths. The 20,000 new seeds that were wanted have not been run.

Of the planted bugs, `commit-one-intent` was caught at seed 3, `read-past-intents` at 4, `forget-passes` and `repeat-delete-range` at 5, `drop-intents-in-move` at 14 and `claim-past-intents` at 70.

## What it does not do

Spans are decimal, at most four to a claim and twelve keys long. Adds have two different deltas, and many counts are short, so that [the checker](checking-batches.md) stays quick.
