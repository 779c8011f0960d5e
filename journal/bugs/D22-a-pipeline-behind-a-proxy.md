# D22: behind a proxy, a given-up pipeline undoes sales

**Status: open.** No gateway can prevent it, and still run two clients' pipelines on the same keys.

## How it showed

A tester of [D14](D14-a-pipeline-in-a-cut-undoes-a-sale.md)'s fix cut the link between redis-py and a TCP proxy, until the client had timed out. It then sold ten seats through the proxy, and the old pipeline replaced all ten.

## Why no fix is possible

Take two runs. In one, a client sends a pipeline, is cut off, gives up, and sells a seat on a new connection. In the other it is only slow to read, and another client sells the seat.
The proxy holds the whole pipeline and acknowledges every reply, so the gateway gets the same packets at the same times in both. In the second the write must run, as it does with Redis. RESP has no request that a server could make of a client.

Refusing every pipelined write whose key another has used since it arrived would end the first run safely. It would also fail any load beside a reader, which [D20](D20-a-slow-load-is-refused.md) shows to be plain use. Nor would it be enough, since the write may still be in the proxy when the seat is sold.

A second reader found that this proves it only for a write that is still in the proxy. For one that has reached the gateway it shows a price, which is refused loads.

## The refusal was tried

One line in `Presence::judge_write` refused a write if its connection had been busy for a second, and another had used the key since half a second into that. The gateway cannot date each write by its own arrival, since most of a long pipeline waits in sockets and in the proxy.

| | Without it | With it |
|---|---|---|
| The script's sales that were undone | 30 of 30 | None |
| Two `redis-cli --pipe` of the same 20,000 keys, with no proxy and no fault | No error in the 25 s that they were given | One got 1,024 refusals, and stored nothing after them |

So it fails plain use that 0.7.0 allows, for every user, and still misses a client whose timeout is under half a second. It was not kept.

## Batches

With [batches](../pipelines-as-batches.md), the script's 30,000 `SET`s no longer undid a sale, since they no longer outlast the client's timeout. That is no fix: with an `INCR` of one counter behind each, the pipeline is as slow as before, and the script now sends that.

## What helps

Conditional writes, or a load balancer that forwards packets and does not end the connection itself.

## Test

`tests/open_bugs/D22` is expected to fail.
