# Three stories about load that fail for some seeds

**Each is traced, and the system was not changed for them.** None gives a wrong answer or an error. Each asserts how well load is placed, which the system decides from samples or by chance.
They pass for the seed that CI uses, but a change of timing can turn any of them. Better placement is speed, and was not attempted.

`ROAMTREE_STORY_SEED=N` adds N to the seed of every story's world. These are seeds 1 to 20, before reads were confirmed by a majority.

| Story | Failed | Cause |
|---|---|---|
| `Plan.SpreadsAHotRangeAtOnce…` | 5 | The plan fills each target to exactly the comfortable load, by a sample of 124 calls. In the two traced, one target really got 0.62 or 0.72, and a second later passed a slice on. If the first plan had used four servers, that makes five, and the story allows four |
| `Plan.DoesNotChaseKeysThatAreAppended…` | 1 | The story turns from appending at the top to appending at the bottom. A plan drawn just before has a slice that reaches down to the empty key, so it is credited with the new traffic, and one round of moves is made in vain. This is a small defect of rent or buy |
| `RelayedCrowd.LeavesARelayThatHangs` | 2 | Both fail before the fault, where the story checks that every client is at its relay. In one, a client's spell of relaying, drawn from 2 to 6 s, ended after 2.01 s. In the other, a client took a silence of the relay for a stall, and left. Not having seen it hang, that client later drifted back, and one read took 209 ms against a limit of 100 |

See also [S1](S1-a-surge-is-spread-late.md), which is expected to fail.

Since then the first has become `PlanOfAHotRange`, which S1 describes, and the third proves its set-up in another way ([L6](L6-paused-home-reads-stale.md)). That one still fails for 2 seeds of 20.

`test_a_rolling_restart_fails_no_operation[5]` once had one failed call, on a machine that was far short of cores. **Its cause is not known.** It is unchanged, and did not fail in nine runs at 4d1d684, with a load of up to about 50 on 32 cores.

It did not fail in 53 more runs at efbcff5 either, with a load of about 90 to 100. Of those, 33 ran by turns with 31 of a control that restarts nothing. The benchmark's slowest call, against its timeout of 3 s,
was 0.3 s at the median and 1.1 s at worst with restarts, and 0.4 s and 1.2 s without. The worst of the other 20 was 1.8 s. In the one slow run that was traced, calls queued up in the client for 1.6 s while a server said that it waited for a core.
So the restarts add nothing that shows, and the likely cause is the lack of cores alone. That is not proved.
