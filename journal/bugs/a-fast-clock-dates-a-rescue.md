# After a rescue from a machine with a fast clock, a copy that the next rescue gave up overwrote the live ones

**Status: fixed.** Servers notice that two rescues knew nothing of each other. They then stop, keep both copies, and `status` asks the operator to choose. No clock decides between the two.

## How it showed

Found by a tester of the fixes to `rescue`. The first rescue ran with a clock ten minutes fast. Its survivor died, another disk turned up, and a second rescue kept that. When the first survivor came back, the live servers set their replicas aside,
and after the `--trust-disk` that `status` advised, 100 sales were gone. In a variant the two rescues had one era, and the replicas differed.

## Cause

A later era replaces every copy from an earlier one. If no running server has seen both rescues, only the time orders their eras.

A first fix took that time from the median of the operator's and the servers' clocks, and refused to act unless most agree to within 10 s. But a command that is run on the last server's own machine gives that one clock both votes.

## Fix

Nothing can order two such rescues: exchange which came first, and which clock was wrong, and every disk holds the same. But the servers can tell that neither descends from the other, and take the safe side in both cases.
[`net/lineage.h`](../../src/net/lineage.h) has the rules, which hold from feature level 3.

- Each rescue has a random ID. It tells the servers that, with the IDs of all the rescues that they know of, and changes nothing until the servers whose copies it uses have stored them.
- Every packet from a server lists those IDs. If each of two servers has a rescue that the other lacks, and one of those is established, that is a *fork*. It is found before the rest of the packet is read.
- Every replica of either side then halts, also after a restart or with `--trust-disk`. None is set aside, and each side keeps its own directory.
- `status` says which servers hold which rescue's data. `rescue` refuses while both sides are up. Once one is stopped, it revives the other's groups in an era above both, and the side that was given up rejoins as after any rescue.

A trial `rescue` now also says if the real one would refuse the clocks.

## Cost

**If the survivor of a first rescue returns with its disk, after a second rescue that knew nothing of it, the whole cluster stops** until the operator stops that server and runs `rescue` again. With right clocks it used to carry on. That holds also if the first rescue got no further than storing its ID there.
To go by the clocks whenever they seem right is this bug. Rescues of which one server has seen both are not affected.

A rescue takes one more round of questions. Once a cluster has been rescued, each packet from a server is 11 bytes longer, and 8 more for each of its last 16 rescues. There is one new request, and new fields in the identity and the status.

## Limits

- Until a packet has passed between the two sides, each serves its own data. That is [L13](L13-lost-servers-serve-after-a-rescue.md), and a client that meets both believes the higher era.
- A fork is not noticed if both rescues were made by programs before 0.4.0, which stored no ID. No later program makes a rescue without one, whatever the directory's level.

## A server that has lost its identity

With both copies of its identity damaged, a server had no lineage, and its replicas were again ordered by their eras' numbers. It now joins again only by way of a server whose lineage names the latest era on its disk, and takes that lineage.
If it finds none within 2 s, it makes up an ID for that rescue, which forks from any other.

Holding its replicas back after it had joined was considered first. But it would have saved a sound identity with an empty lineage, and a crash in that moment would have lost the doubt.
A false stop is possible if the only servers in reach have missed the rescue; that costs one more `rescue`, and no data. Two rescues of the very same era are not told apart by such a server.

## Tests

`Fork.*` has the fast clock, a survivor that has lost its identity, the variant with one era, a first rescue that was cut short, either choice, a side that has grown, and a second rescue that did know of the first. `test_two_rescues_that_knew_nothing_of_each_other` keeps the lower era on real processes. `Rescue.TakesNoEraFromAClockThatIsWrong` holds the check of the clocks and the trial's warning.

## Attempt to break it

A tester read the first version, and found two ways to lose the second rescue's writes. A rescue could know of an unfinished one with a higher era, and still take a lower one; it now takes a higher one, and gives up if it hears of one later.
And only the lower era's being established made a fork, so the first survivor could learn the second's ID from a server that had seen only its beginning. Either one's now does, and if neither is, the lower is forgotten.
`Fork.IsAvoidedByARescueThatHearsOfAnUnfinishedOne` and `HiddenFork.*` tell those stories. A draft of that mending could refuse every rescue until a fast clock's time had come, which `Fork.ANoticeFromAFastClockDoesNotStopTheNextRescue` guards against.

A tester attacked the latest change. Two ways past the first version each sold a seat twice on real processes, in 2 runs of 2, and neither does now. Then 39 losses of a majority with 222 rescues, many interrupted or concurrent, caused no false stop, and 4 real forks kept the chosen side's rows. A rescue that only stored its ID does stop a sound cluster when its server returns, as the Cost says. The two replaced tests were read: their checks of data are as strict, and they now expect the stop.

## Replaced tests

- `Rescue.OutranksAnEarlierOneWhoseClocksWereAllFast` was expected to fail, and asked that the second rescue win with no operator, which nothing can do. `Fork.AFastClockDoesNotLetTheFirstRescueOverwriteTheSecond` tells the same story, and requires a refusal, and then the second rescue's sale.
- `Rescue.NorIsOneFromAnEarlierRescueThatTheLastCopyMissed` brings back the first survivor's disk. It now requires the stop, and runs one more rescue before its last checks, which are the same.
