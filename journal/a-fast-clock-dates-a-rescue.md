# After a rescue from a machine with a fast clock, a copy that the next rescue gave up overwrote the live ones

**Status: partly fixed.** A rescue takes its era from the median of the operator's and the servers' clocks. It refuses to act unless most of those agree to within 10 s.

## How it showed

Found by a tester of the fixes to `rescue`. The first rescue ran with a clock ten minutes fast. Its survivor died, another disk turned up, and a second rescue kept that. When the first survivor came back, the live servers set their replicas aside,
and after the `--trust-disk` that `status` advised, 100 sales were gone. In a variant the two rescues had one era, and the replicas differed.

## Cause

If no running server has seen both rescues, only the time orders them, and that came from the operator's clock alone.

## Cost

With one server left and two clocks that disagree, the operator must correct one first. If most clocks are wrong alike, the order can still be wrong, as for [holds](wrong-clocks-end-holds.md): nothing that runs knows better.

## Tests

`Rescue.TakesNoEraFromAClockThatIsWrong` fails without the fix. `Rescue.OutranksAnEarlierOneWhoseClocksWereAllFast` is expected to fail.

## Attempt to break it

A tester saw the first case refused. But a clock that was 50 s fast passed the first limit, of a minute, which is now 10 s. And a command that is run on the last server's own machine gives that one clock both votes.
No fix is known for that: the second rescue has met nothing that the first one touched, so it has only the time to go by.

## Known issue

If a rescue is run while most of the clocks that it sees are ahead, and within that error its survivor is lost and a second rescue uses another disk, the first survivor can overwrite the second's data when it returns.
That takes two rescues with no server in common. Check the clocks before a rescue, and empty the disks of the servers that it gave up.
