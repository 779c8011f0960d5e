# Attempts to break 0.7.0: retiring, holes, surges, takeovers, five replicas and time

**Decision.** Six changes were read by somebody who wrote none of them, and five were then tried on real processes.
One hold ended early: beside a dead member, one machine with wrong clocks could vouch for its own vote. That is fixed.
No other loss or wrong answer was seen, and every cluster could be brought back to serving all its keys.
Two narrow cases of a rescue beside retired groups are described below, and were [mended later](../bugs/a-rescue-after-a-shrink.md).
Each run was made once or twice, so this finds gross faults and not rare races.

## The early end

[Synchronised clocks vouch for the later of two votes](../bugs/late-holds-with-right-clocks.md), as far as most wall clocks have reached it. But the code added the *largest* lead of a wall clock to the *earliest* vote, and those may be two members'.
So take one dead member, one that is right, and one whose monotonic clock jumps by an hour and its wall clock by three, while its kernel says that it is synchronised.
A hold of ten minutes was sold again within seconds, with either live server as the wrong one. Release 0.6.0 kept it.

Each wall clock now counts with its own vote. `DoubtfulTime.OneWrongMachineCannotVouchForItselfBesideADeadMember` fails without that.
The shim of the tests on real processes says that a wrong clock is not synchronised, so those runs took a copy that lies.

## On real processes

| Attempt | Result |
|---|---|
| Nine servers drain three. Two are then killed and rescued: of group 0's set (at once, and after 5 s), of the leavers (at once), or of the other set (after 2 s) | All 60,000 rows were kept each time. The drains ended with 25 groups, and `verify` passed |
| After that shrink, group 0's three servers go back to disks from before it | Groups that had gone back stopped, and one rescue ended that. It reported as lost the keys that had moved to those disks, a fifth of all |
| The same, and the leavers' disks go back too | The same. Each leaver put its 12 replicas in `orphans` |
| All six stayers go back, and the leavers are gone | `rescue` asks for an empty server at a leaver's address, and then succeeds. The leavers' third is lost |
| Eight rounds of loading and deleting 75 MB under load. One server or all are killed up to 6 s later, and twice one is refilled from an empty disk | The files had holes in each of the five rounds that were looked at. No store was damaged, and the histories and `verify` passed |
| Five replicas behind two relays, at 10,000 calls a second. One or two servers pause for 40 to 600 ms at a time, while the cluster goes to three replicas and back | Followers found a leader stalled 130 times. The histories and `verify` passed |
| The same, with the benchmark of 0.6.0 and callers of 0.4.0 and 0.5.0 | 116 times, and the same |

## By reading

| Suspicion | Why it holds |
|---|---|
| A hole under a reader or a snapshot | Both hold `map_mutex_` for a transaction, and the punching waits for it. A read without one checks its fingerprint |
| A hole under the previous meta page | The last commit's freed pages are spared unless the disk is full. That commit is synced before any hole |
| A move that changes its target after the seal | `spare_at` is set only while asking, and every change of stage clears it. A late answer from the first target names another sender. **No surge was run** |
| A recovering member that trusts a deposed leader's lease | The answer also needs a round that began after its question |
| A write that a takeover has repeated | It is an ordinary attempt, and may lose unlogged only while no other is in doubt |
| A retiring group that gives a slice back to a source which still has it sealed | The overlap is refused, and the planner draws another target |

## What is left

- `rescue` does not look in `orphans`. In the third attempt it gave up keys whose rows were there, on running servers. Only a backup brings them back.
- Not run: a source still has a slice sealed for a group that passed it on and retired, and the keys' present owner is then revived. Nobody can testify to the first adoption, so `balance::settle` prefers the sound source, and the writes since are given up.
  The source must have learnt the slice's fate neither from its target nor from group 0. To prefer the later epoch would risk a sound group's rows.
- On 9969007, seed 7100 of `slow-clock` fails, with or without the fix above: two watchers have not seen the last writes after 120 s. They are slow, and not stuck. Each gains 4 to 7 KB a second on a group's stream of a megabyte.
  They often resume from a token at another client, and each time every leg is checked before any is read, one after another within a group. One had over 17 legs there. Whether that or a small window costs more was not measured.
