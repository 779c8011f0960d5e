# H27: a home that loses large packets leads on, and its keys stay unserved

**Status: fixed.** Links between servers carry a large packet every few seconds, so such a server is cut off altogether, and the cluster survives that.

## How it showed

Found by the simulator. With one server losing every packet over 1,400 bytes for good, 3 of 400 seeds of `lasting-loss-of-large-packets` ended with a key that could not be read a minute later. In each, that server still led a group, and in two `status` named no outage.
Once [the `ship` policy went around group 0](H24-ship-policy-and-a-cut-link.md), 1 seed of 400 still failed, and a quarter of all reads of a large value missed a deadline of one second.

## Cause

Heartbeats are small, and got through. A large packet stalled its link, and might cost the server its lead. But the link was opened again, the server seemed sound, and it was handed its groups back.

## Fix

[The transport](../../src/net/padding.h) pads the first packet on each link between servers to 9,000 bytes. Later it pads one to 2,000 bytes whenever the link has carried none that large for 5 s, and to 9,000 after a minute.
A link keeps its order, so nothing gets past a packet that is lost. The server then loses its groups as any does that is cut off, cannot win them back, and is replaced. No rule about leaders had to change.

A probe on a link of its own would leave such a server as a follower. But it could store no large entry, so it would be replaced at the first.

Only the paths between servers are tested. A client whose own path loses large packets is not helped.

## Cost

About 550 bytes a second on each quiet link between servers, and one field in a packet, which older servers ignore.
A server with a wrong MTU used to serve small calls, and now serves none. If most of a group's members have one, the group stops at once, and not at its first large write.

## Tests

`AHomeThatLosesLargePackets.GivesWayThoughItIsOnlyRead` and `….ShowsInTheStatusBeforeAnyCallHasSuffered` fail without the padding. All 400 seeds of `lasting-loss-of-large-packets` pass, and `scripts/test` runs that kind.

## Attempt to break it

A tester dropped large packets inbound, outbound and both ways. The home moved, and no read failed. That was also so before this fix, with packets dropped both ways. Mixed versions worked under TLS.
