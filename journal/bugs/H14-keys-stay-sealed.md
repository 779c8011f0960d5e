# H14: a move's keys stayed sealed if large packets were lost, or a link was slow

**Status: fixed.** A home whose offers have had no answer for 10 s hands its group to the next member, which finishes the move.
And a follower calls no election while a long packet from its leader is still arriving.

## How it showed

A home that lost its large packets began a move. Its question was small and was answered, so it sealed the keys. Its offer never arrived, and the keys were refused for good.

On links of 20 Mbit/s, a slice of 1.6 MB kept its keys sealed for minutes with every server up.

## Cause

The source can never unseal by itself, since the target may have adopted the slice. Nothing gave the move to another member.

A slice carries its keys' unacknowledged results, up to 4 MiB, in one log entry. The target's heartbeats wait behind that entry, so its followers elect another leader before it arrives.

## Fix

[The mover](../../src/home/move/mover.h) transfers the leadership, going round the members in order. A home that took a move over waits 30 s before it does the same, since the fault is then more likely the target's.

On a slow link, a follower [puts its election off](../../src/replica/replica.cc) while one packet from its leader's server is being read, for at most 30 s. It promises nothing by that, so only time is at stake.
The leader still steps down for want of answers, but the entry arrives within its term, and the next leader commits it. An offer of over 512 KiB also waits longer before it is repeated, since the repeats filled the link.

## Cost

While a target cannot answer, its source changes leader about twice in 30 s. A server that loses large packets [now loses its groups within 5 s](H27-a-home-that-loses-large-packets-leads-on.md), before that.

On a slow link, the target still changes its leader once for each very large slice. If an offer of 4 MiB is lost, it is repeated after 3.8 s, and not after 150 ms.

## Tests

`StuckMove.AnotherMemberFinishesItForAHomeThatLosesLargePackets` failed without the fix, and the original story now passes on its three seeds. A second story bounds the changes of leader. `StuckMove.ALargeSliceCrossesASlowLink` was expected to fail, and passes.
With its 2.8 MB, a write waited 6 s at 20 Mbit/s, 8 s at 8 Mbit/s and 29 s at 2 Mbit/s. Slower links were not tried.
The simulated network now reports a packet that is on the wire for 100 ms as partly read, as a real one does. `Election.IsPostponedForALongPacketButNotForEver` holds the bound.

## Attempt to break it

The target's leader was made to lose large packets, in 24 simulated runs with three and six servers. The move always ended. The offers that its followers pass on hold up their replies, so it loses its majority.
The keys took writes again within 1.6 s in the 17 runs that timed this. In the eight where the source's home was a member of the target, a later call under the `ship` policy took about 30 s.
That was never traced. It no longer shows in `StuckMoveAmongThree.*`, which was written after [that policy learnt to go around group 0](H24-ship-policy-and-a-cut-link.md), and has not been seen to fail.
`StuckMove.AnotherMemberAdoptsIt…` now tells the simplest case. No test was replaced.

**A tester broke the postponement, and that is mended.** With a home's link down to about 1 KB/s, an ordinary packet was always arriving, and some keys were refused for 12 to 35 s in 3 runs of 10. Before the postponement none was.
A follower now waits only for a packet that has come at 64 KB/s or more (`ALeaderWhoseLinkCrawls.IsReplacedAsSoonAsADeadOne`). The tester also showed that no story needed the hand-over any more, so `TheSourceChangesItsLeaderSeldom…` now requires one.
