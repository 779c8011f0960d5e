# After a rescue from a machine with a fast clock, a copy that the next rescue gave up overwrote the live ones

**Status: fixed.** A rescue takes its era from the median of the operator's and the servers' clocks. It refuses to act unless most of those agree to within a minute.

## How it showed

Found by a tester of the fixes to `rescue`. The first rescue ran with a clock ten minutes fast. Its survivor died, another disk turned up, and a second rescue kept that. When the first survivor came back, the live servers set their replicas aside,
and after the `--trust-disk` that `status` advised, 100 sales were gone. In a variant the two rescues had one era, and the replicas differed.

## Cause

If no running server has seen both rescues, only the time orders them, and that came from the operator's clock alone.

## Cost

With one server left and two clocks that disagree, the operator must correct one first. If most clocks are wrong alike, the order can still be wrong, as for [holds](wrong-clocks-end-holds.md): nothing that runs knows better.

## Tests

`Rescue.TakesNoEraFromAClockThatIsWrong` fails without the fix.
