# H14: a move's keys stayed sealed if large packets were lost, or a link was slow

**Status: partly fixed.** A home whose offers have had no answer for 10 s hands its group to the next member, which finishes the move.
A very large slice on a slow link is not fixed.

## How it showed

A home that lost its large packets began a move. Its question was small and was answered, so it sealed the keys. Its offer never arrived, and the keys were refused for good.

On links of 20 Mbit/s, a slice of 1.6 MB kept its keys sealed for minutes with every server up.

## Cause

The source can never unseal by itself, since the target may have adopted the slice. Nothing gave the move to another member.

A slice carries its keys' unacknowledged results, up to 4 MiB, in one log entry. The target's heartbeats wait behind that entry, so its followers elect another leader before it arrives.

## Fix

[The mover](../src/home/move/mover.h) transfers the leadership, going round the members in order. A home that took a move over waits 30 s before it does the same, since the fault is then more likely the target's.

The slow link needs an entry that can be sent in parts. That was not attempted.

## Cost

While a target cannot answer, its source changes leader about twice in 30 s. The keys are still refused for the first 10 s, and again at each move that the faulty server begins.

## Tests

`StuckMove.AnotherMemberFinishesItForAHomeThatLosesLargePackets` failed without the fix, and the original story now passes on its three seeds. A second story bounds the changes of leader. `StuckMove.ALargeSliceCrossesASlowLink` is expected to fail.

## Attempt to break it

The target's leader was made to lose large packets, in 24 simulated runs with three and six servers. The move always ended. The offers that its followers pass on hold up their replies, so it loses its majority.
The keys took writes again within 1.6 s in the 17 runs that timed this. In the eight where the source's home was a member of the target, a later call under the `ship` policy took about 30 s; that was not traced.
`StuckMove.AnotherMemberAdoptsIt…` now tells the simplest case. No test was replaced.

## Known issue

On links slower than about 55 Mbit/s, keys that move together with megabytes of unacknowledged results (many clients that lost a write to a large value) can be refused for minutes. Nothing is lost, and `status` names the stuck move. Mend or speed up the link, and the move ends by itself.
