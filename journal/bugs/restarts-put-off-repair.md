# A server that kept restarting put off the repair of another for good

**Status: fixed.** A dead server is replaced however often the planner changes, and so is a replica that has stalled on a server which still answers.

## How it showed

The guarantees admitted it, and the audit before this round judged it harmless, since it seemed to need restarts of each new planner. A story written to check that showed that one faulty server is enough.
The first member of group 0 is handed that group again after each start. If it crashes every 10 or 25 s, no planner lasts for the 30 s of `--repair-after`, and a dead server's groups stayed at two replicas.

## Cause

Only the planner counted a server's silence, and each new one counted from zero. The same went for a replica's stall, as on a hung or full disk, and for its server's probation.

## Fix

The planner tells the members of group 0 for how long each server has been silent, and they repeat that in their reports. A new planner takes up the count from there (`balance/cluster_view.h`).
Time in which no planner listened still does not count, and a new one still waits until every server has had time to report.

What it knows of stalls goes the same way (`balance/stall_detector.h`): for each server in trouble, its probation and the progress of all its replicas. A new planner carries on from the latest account that reaches it in its first five report periods.
It gives up no replica before those are over, so that the leaders can first tell of a stall that has ended. An account that is over five minutes old is not passed on.

That left two ways to lose a verdict. The first made `…OfAHungDiskEndsAndLasts…` fail for about two seeds in ten, and the second was found by reading.

- The planner replaced a replica in the same step in which it gave it up, and told the members of group 0 only at their next reports. If it crashed in between, the replacement was logged, but the probation was lost, and the stalled replica was gone.
  The hung server was then given a new replica, and kept those of idle groups. Now the planner waits two report periods between a verdict and acting on it.
- A planner passed nothing on in its first five periods, and a server that restarts forgets the account. So a row of brief planners could leave nobody with it.
  Now a new planner at once hands out the account that it inherited, with its age, and each member keeps the latest.

A review suspected a third: the wait does not show that anybody was told. A planner that hears nobody loses its lease within the wait, and in a story with that fault at 16 instants no verdict was lost.
But one was lost if a member of group 0 missed it, and the other two crashed just after the replacement. The hung server then stayed in its groups, or was given replicas again.
Now a new planner infers the verdict. If its account has a replica stalled for half of `--repair-after` on a server that answered, and the directory has since replaced that replica, the server is on probation.
A member that has heard nothing for longer than that half still cannot tell it, and the server is then found out again only by a group that takes writes.

## Cost

One field in a report and one in its answer, of about 14 bytes for each silent server. Older programs ignore both, and count from zero. Nothing is stored.
A member that was cut off may repeat the count of an earlier silence. A server that is silent again may then be replaced sooner than it would have been, which costs copies but no data.
Stalls take one more field in each, of about 25 bytes for each replica of a server in trouble. Only the members of group 0 are sent it. If all three restart at once, both counts begin again.
A stalled replica is replaced 0.4 s later than it was. One that was moved for another reason after 15 s of stall, just as the planner changed, may put its server on probation.

## Tests

`StuckRepair.NotBehindAPlannerThatKeepsCrashing` failed without the fix. `PlannerTest.CountsNoSilenceThatItWasNotThereToHear` required that 25 s under one planner and 25 s under the next repair nothing, which is the bug.
It is now `…ThatNoPlannerWasThereToHear`: 29 s under five planners, with ten minutes between each two, repair nothing, and 39 s do.
Somebody else read that change. It still forbids counting time in which no planner listened, but it allows 39 s where the old test allowed 35, and left out a planner that is told no count.
So the old test is back for that case, with its own limits, as `…ThatItNeitherHeardNorWasToldOf`. The two together are as strict.

`StuckRepair.OfAHungDiskNotBehindAPlannerThatKeepsCrashing` was expected to fail, and now passes with the same case. `…OfAHungDiskEndsAndLasts…` kills each planner after 2 to 25 s, and requires that the server is not given replicas again.
`StallDetectorTest.ANewPlanner…` test the count, and accounts that are out of date.
`StallDetectorTest.PassesAVerdictOnBeforeActingOnIt` fails without the wait, and `StuckRepair.OfAHungDiskLastsThroughARowOfBriefPlanners` if the inherited account is not handed out.
`…OfAHungDiskEndsAndLasts…` is unchanged, and passes with each `ROAMTREE_STORY_SEED` from 1 to 40.
`StuckRepair.OfAHungDiskLastsThoughAllWhoKnewOfTheVerdictCrash` failed with six seeds of six without the inference, and passes with ten of ten. `StallDetectorTest.ANewPlannerInfers…` also fails without it.

## Attempt to break it

A tester killed the planner every 10 s, and every 2 s. A dead server was replaced in 35 and 47 s. One that was away twice for about 20 s was not replaced, which is right.

Another froze one disk of a real cluster under recorded load, and restarted the planner's server twice meanwhile. The server was replaced within 38 s (one run). The inheritance of old accounts was only read.

The case was run again with the inference, on six real servers under recorded load, with the default timers and for 100 s each. The planner's server was killed and started again at a fixed interval.

| Fault | Planner killed every | In no group after |
|---|---|---|
| A dead server | 25 s, 10 s, 2 s | 33 s, 36 s, 51 s |
| A hung disk | 10 s, 2 s | 38 s, 90 s |

Each is one run, on a busy machine. The server was not given replicas again, and the checker and `verify` found nothing wrong.

With a hung disk and 101 kills of the planner, 1 to 6 s apart, the server lost all its replicas in 18 to 60 s and was given none again (3 runs, one with two older programs). With 87 kills at most a second apart, nothing was replaced until the kills ended, as the wait of five periods implies. None of 13,546 sales was lost.

A disk hung, one member of group 0 was cut off, and the other two were killed as soon as the first replica was replaced. In four rounds the hung server was in no group within 4 s more, and was given none again; whether the verdict was inferred or passed on could not be seen. In two more, with only three other servers fit, it had been chosen for group 0, whose restarted voters then waited for it, as documented. `status` did not say so at first, and now does.
