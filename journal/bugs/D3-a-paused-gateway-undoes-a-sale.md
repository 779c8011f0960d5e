# D3: a gateway woke from a pause, and undid a sale that was made through another

**Status: fixed, but for what is proved below.** A gateway begins no old write of a client that has left.

## How it showed

A tester of the gateway paused one of two gateways. The client timed out, and sold the seat through the other. Ten seconds later the first ran the old `SET`.

## Cause

The half second that a client which has hung up is allowed counted from when its command was read.

## Fix

It counts from the connection's last reply, or from when the kernel accepted it ([D2](D2-a-given-up-write-undoes-a-sale.md)). The library's thread asks the socket itself before it retries, since it may wake first.

## Test

`test_a_gateway_that_wakes_begins_no_write_of_a_client_that_has_left` fails on 0.7.0. The tester's script passes.

## What remains

Let a write reach one gateway while its close is held up on the way. Until the close comes, that gateway's input is the same as for a client which still waits, and then the write must run.
Nothing links that connection to one at another gateway. So it can take effect after the client's later command there, as can an attempt that has already left.

Let a write and its close arrive together, within half a second of the last reply. Those are the packets of `echo SET a b | nc -N`, which the manual of 0.7.0 promises to run.
Only a byte sent to the client could tell the two apart, and RESP has none that may precede a reply. Urgent data was considered: some firewalls put it into the stream, and proxies that splice stop at it.

## A short pause

A second tester paused a gateway for 0.35 s, with a client's timeout of 0.2 s. The close was taken for that of a script.
The kernel dates both the last data and the last packet, whenever the gateway looks. If they are over 10 ms apart the client has waited, and none of its writes begins before it has acknowledged a reply.
A limit on the input's age was rejected, since a busy machine would then refuse scripts. `test_nor_does_one_that_wakes_soon_after_its_client_timed_out` fails without the fix, and the tester's script passes.
