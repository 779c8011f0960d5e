# D25: a given-up write that was already running overtook later commands

**Status: fixed, but where four or more writes wait for one key.** A command at a gateway waits for every earlier write to its keys that is running, whatever is known of that write's client. [Rounds on a hot key](../rounds-on-a-hot-key.md) has since changed which writes make a batch.

## How it showed

A tester who checked a record of requests cut the link under a short pipeline, and closed its client half a second later. On another connection, an `MGET` then found a key absent, and the old `SET NX` landed afterwards: in 12 of 20 rounds at a round trip of 10 ms. While keys moved, 10 of 4,000 confirmed sales were overwritten.

## Cause

Commands waited only for *late* writes: those whose client may have left, or that had run for 100 ms. A write that had just begun, for a client that was gone unseen, was neither. [D14](D14-a-pipeline-in-a-cut-undoes-a-sale.md) asks for evidence only if the other's use comes first.

## Fix

The guess is gone for running writes. Those that wait for the same writes start together, so a hot key runs in batches. It still gets a queue if commits are slow ([D38](D38-a-hot-key-far-from-its-home.md)).

| Considered | Why not |
|---|---|
| Call a write late if replies to its client have gone unacknowledged for 100 ms | A client whose timeout ends just after the cut begins would still be overtaken |
| Count a write's age from its arrival | A hot key that was once delayed would stay at one write for each commit, for as long as its pipelines are full |
| One write at a time for each key | The same, always: some hundreds a second, and then timeouts |

## What remains

Two writes that come within 100 ms have no order unless the first has begun. For harm, it must be given up unseen while it waits, for a third client's write, its wave, the budget of rows or a paused gateway, and the second must arrive before that wait is 100 ms old. Three or fewer writes now always run in turn, and `KnownIssueItDoesSoAmongManyToo` is expected to fail. [D26](D26-a-hot-key-queued-for-good.md) shows what one write at a time costs.

For a write in a pipeline, the 100 ms count from the reply before it. A tester of clients showed that with a `DEL` that waited for the budget of rows, and erased a sale that came 0.6 s after it, in 10 of 10 rounds. The places of such a `DEL`, and of a long one, now count from when its pipeline began (`AReplyDoesNotMakeAWriteThatTakesItsPlaceLookNew`, which fails without that). Other writes still count from the reply, or a hot key's pipelines would run in single file.

At first that date also counted between two such `DEL`s, so each looked older than the next, and they did run in single file. A tester of the gateway had 150 clients pipeline them while the budget was spent: a `GET` of the key took 7.8 s, and a third were refused. Between two of them the reply counts again, since either order leaves the key erased, and any other call still waits for both. If nobody sets the key, that `GET` now takes 0.35 s, and none is refused. `ButPipelinedDelsThatTakeTheirPlacesTogetherRunTogether` fails without that. With `SET`s among the `DEL`s the queue is back, which is open as [D40](D40-sets-between-waiting-dels.md).

## Reads, and an attempt at the rest

A read did not wait for a young write that was itself waiting, even if the key had only one. Now any call waits for all of a key's writes if they are three or fewer (`AReadWaitsForSuchAWriteToo`).

The same was then built for any number: every earlier write counted as old, and covers, runs and peers applied at once. These are commands a second on one key from 50 connections, in two runs on a busy machine.

| | Kept | Every write in order |
|---|---|---|
| `SET` | 4,700 to 5,500 | 3,500 to 3,800 |
| `INCR` | 4,200 to 4,500 | 4,100 to 4,800 |
| `GETSET`, which stands for any write with no cover, run or peers | 4,700 to 5,000 | 350 to 400 |

It also failed `HotKeyTest.ItCatchesUpAfterADelay`. So it makes plain use of a hot key 13 times slower, to protect a sale on a key that three other clients are overwriting at that moment. It was not kept.
What would end it cheaply is an `atomic` that shows a watch each of several writes to one key, as [overlapping pipelines](../pipelines-as-batches.md#what-stands-in-the-way) also need.

## Test

`SequencerTest.CallsWaitForARunningWriteThoughNothingShowsThatItsClientHasLeft` fails without the fix. Two older tests started a write beside a running one on its key. They now end the first one in between, and assert the same.

## Cost

A command on a key that is being written takes up to one write's time longer. A `SET` also waits for every earlier `DEL` that has taken its place, which can add up to seconds and to timeouts (D40).
