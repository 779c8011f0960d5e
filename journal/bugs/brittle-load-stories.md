# Stories about load failed for some seeds

**Status: fixed.** Four stories failed for 1 to 25% of seeds, so that any change of timing could turn them. None showed a wrong answer or an error. Four causes were defects of the system, and one was the story's.

## How it showed

Found by the audit before this round, with `ROAMTREE_STORY_SEED=N`, which adds N to the seed of every story's world. "Without" is the count of failed seeds with that one fix taken out.

| Story | Cause | Fix | Without | Test of the fix |
|---|---|---|---|---|
| `SpreadsAHotRangeAtOnce…` | The plan filled each target to exactly the comfortable load, by a sample of 124 calls, and left all spare room on the last. So about half got too much, and passed a slice on | The same servers get the same work in all, and each keeps an equal share of its room (`even_out`) | 22 of 100, and 12 of the next story | `PlanTest.TheTargetsOfASurgeAreLeftEqualRoom` |
| `DoesNotPutTwoOnOneServer` | Both homes chose the same idle server, and it declined one. That home had paid for its plan, but began its trial again, and could choose the same server again | What is left is planned again at once, without that server | 18 of 100 | The story, which runs 12 seeds |
| The same | A server that had just adopted a slice told others its load without the least cost of an operation, which its own rounds apply. That matters only where work takes next to no time, as in stories | `LoadMeter::describe` applies it too | 1 of 100 | `LoadMeterTest.CountsASliceThatHasJustCome…` |
| `DoesNotChaseKeysThatAreAppended…` | A slice at the end of a branch reaches over keys that had no traffic. On trial it was credited with a tail that grew into them, and moves were made in vain | It is credited only with the keys that the sample spanned | 2 of 400 | `PlanTest.NorIsHeatThatMovesWithinASlice…` |
| `RelayedCrowd.*` | A client judged a relay's silence by the shortest round trip. Where delays vary, it took a usual wait for a stall, and left | It also allows twice the longest wait that the relay ended lately | 13 of 100 | `RelaysTest.ClientsStayWithOneWhoseAnswersOftenTakeAWhile` |

With all the fixes, each of these stories passed 400 seeds of 400, and the first two 400 more.

## Cost

A client may wait up to 80 ms longer before it leaves a relay that hangs. A home that is declined asks the next server at once, and so may hold a slice's operations for one more round trip for each.
Over 20 seeds of the surge of [S1](S1-a-surge-is-spread-late.md), the median of the worst second's p99 was 100 ms without these fixes and 115 ms with them, which is within the noise. Three seeds of simulated `onsale` at 400,000 a second were the same to within 1 ms.

## The story that was wrong

`RelayedCrowd` required, before its fault, that no client go past its relay from 1.5 s until a little after 2 s. But a client tries going direct after a spell of 2 to 6 s, by design, and in a failed seed one did so after 2.01 s.
That window now begins at 1.4 s, and the story asserts that it ends before 2 s. Its length, its checks, the fault and the limits are the same.

Somebody else read that change, and found it as strict. The spell is 2 to 6 s in the code, so the old window asked for what the design does not give. Clients now have 100 ms less to settle before it.

## All the stories, with ten other seeds

With seeds 101 to 110, two tests failed.

- `GivenUpServers.AreNotBelievedInAReplyThatWasOvertakenByTheNews` failed for all ten. The simulator's traps dropped the era from a packet that they held, so the news that the story released was no news.
  They now keep it, and the story, unchanged, passes 111 seeds of 111.
- `Choice.AMirrorThatLosesOnEveryReadIsGivenUpForGood` failed for seed 106, with mirrored reads in two of the seconds after its limit of 56 s. That was [a defect of the policy](a-losing-mirror-is-kept.md), which is fixed.

## Not explained

`test_a_rolling_restart_fails_no_operation[5]` once had one failed call, on a machine that was far short of cores. **Its cause is not known.** It is unchanged, and did not fail in nine runs at 4d1d684, with a load of up to about 50 on 32 cores.

It did not fail in 53 more runs at efbcff5 either, with a load of about 90 to 100. Of those, 33 ran by turns with 31 of a control that restarts nothing. The benchmark's slowest call, against its timeout of 3 s,
was 0.3 s at the median and 1.1 s at worst with restarts, and 0.4 s and 1.2 s without. The worst of the other 20 was 1.8 s. In the one slow run that was traced, calls queued up in the client for 1.6 s while a server said that it waited for a core.
So the restarts add nothing that shows, and the likely cause is the lack of cores alone. That is not proved.
