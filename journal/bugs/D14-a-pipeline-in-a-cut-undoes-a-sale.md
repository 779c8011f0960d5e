# D14: a pipeline that was given up in a network cut undid a sale

**Status: fixed.** A write to a key that another connection has used begins only on evidence that its own was open after that. Before, it began unless there was a sign of the opposite.

## How it showed

A tester of clients found two ways. redis-py sent 400 KB into a cut, timed out, and sold the seats on a new connection: the first write then ran, or all 20 with `--overlap all`.
And a running pipeline whose client gave up within 0.1 s of a cut overwrote up to 10 of 10 sales.

## Cause

[D2](D2-a-given-up-write-undoes-a-sale.md)'s fix held a doubtful write once, and then began it though nothing had been learnt. Its follow-up saw a cut only at TCP's first timeout, after 0.2 s.

## Fix

`gateway/presence.h` has the two kinds of evidence: every reply has been acknowledged, or the burst has been read to its end. A held write is judged again each millisecond. The periodic look for a cut is deleted.

| Tried or considered | Why not |
|---|---|
| Refuse the first write of a long pipeline if its key was used | Any scan would then fail a load from a pooled connection |
| Take the time of the client's last packet as evidence | Built. A closed socket still sends what it holds, and the test failed |
| Read ahead for every doubtful write | Twenty loaders would fill the gateway's buffers, and a client that keeps sending has no end |

## Test

`test_a_close_is_found_behind_a_pipeline_that_comes_late` and `test_a_pipeline_whose_replies_are_lost_does_not_undo_a_sale` fail without the fix. `SequencerTest` has the rules. The tester's two scripts pass.

## Cost

A pipelined write to a key that another has just used can wait for a delayed acknowledgement, 40 ms on Linux. A write that is sent by itself does not.

On an idle virtual AMD EPYC of 32 cores, with three servers, e31b0a27 and 53ba9bbb ran in turn. That was before [D19](D19-a-pipeline-falls-behind-a-reader.md).

| `redis-benchmark -t set -c 50 -n 20000`, in thousands a second | Before D14's fix | After |
|---|---|---|
| One at a time, on a million keys | 15.8, 19.5, 23.8 | 17.6, 18.6, 22.7 |
| One at a time, on one key | 22.4, 20.2, 23.6 | 20.3, 18.4, 20.9 |
| Pipelines of 16, on a million keys | 20.3, 21.9, 24.5 | 20.6, 20.8, 22.8 |
| Pipelines of 16, on one key | 18.7, 23.3, 26.1 | 9.6, 9.9, 9.9 |
| Pipelines of 2, on 100 keys | 16.1, 24.6, 24.8 | 9.1, 9.5, 9.5 |

## What remains

If the packet with the close is lost again while no reply is due, the input is that of a client which still waits ([D3](D3-a-paused-gateway-undoes-a-sale.md)).
So is that of one behind a proxy ([D22](D22-a-pipeline-behind-a-proxy.md)). The tester who showed that also found [D19](D19-a-pipeline-falls-behind-a-reader.md), [D20](D20-a-slow-load-is-refused.md) and [D21](D21-unread-replies-pass-for-evidence.md).
