# A group's time advances only by what most of its members measured

**Decision.** Each server has a steady clock that never jumps. A group logs an offset for each member's, and its time is what most of those votes have reached.
Wall clocks only relabel that time, together with the end of every hold. An outage that no majority measured counts only if synchronised clocks vouch for it.
A move adds the difference between the two groups' times to its holds. So no step of a wall clock ends a hold early.
The price is that holds last longer by an outage if machines boot with clocks that are not synchronised.
[`group/group_time.h`](../src/group/group_time.h) tells the algorithm.

## The problem

A row stores a wall-clock time, while the promise is a length of time. Release 0.4.0 went by wall clocks, and so had to detect each step, guess whose it was, and undo it.
It had jumps, stored jumps, leaps, presumed leaps, leads, gaps and standstills, and read a member's clock in five ways. Each fix bred a case, and seven known issues were left.
In one, a power cut with clocks that came up ahead sold every held seat again.

## Why never early and never late cannot both hold

Three machines lose power, and come back with clocks that say an hour later. Either an hour has passed, or a second has and the clocks are wrong. The disks and the clocks are the same in both cases.
A hold of half an hour must be gone in the first and there in the second. Only a third party can tell them apart, and the kernel's word that its clock is synchronised is the one that every machine has.

## Options

| Option | Verdict |
|---|---|
| The leader's monotonic clock, with a private time in the rows | Simplest, but one slewed clock ends holds early, each election loses time, and old clients read rows' times directly |
| Never count an outage | Breaks "ends on time" at every power cut, even with right clocks |
| Let a lone member that kept running vouch | Its vote may be ahead of the two by which a hold was dated. It would need each member's clock in every entry that dates a hold |
| Votes, anchors and synchronised clocks | Chosen |

## What the simulator changed in the design

The design came from a model with no delays and no moves. These parts differ from it.

- **No second round when votes differ.** The design asked the third member, to date a hold by the median. But a vote that strays is anchored within a heartbeat or two, so the latest vote is nearly always as good, and is always safe.
  That removed a wait queue. Of two votes the later is moved at once if it is a second ahead, and otherwise after 2 s: sooner made reads find holds late after a pause of 900 ms beside a dead member.
- **The group logs the synchronised clocks' lead, and not a flag.** With a flag, a group that was 0.9 s behind its clocks, and so not relabelled, would gain that at each outage. A packet carries both of a member's clocks, so the lead is exact whatever the delay.
- **That lead is dropped only when it is in the way of a new hold.** Dropping it as soon as a clock jumped made five stories late by their power cut, for no gain: it stays true of the holds that were dated under it.
- **A new voter counts only once it is anchored.** Otherwise a repair beside a dead member has two votes of four, which looks like an outage.
  The voter that it replaces stays until then: one seed in 600 of `brief-jumps` removed it first, beside a silent member, and the group lost 0.3 s with no reboot.
- **Anchoring after an outage and the relabelling are one entry.** Between two, the group's time would be as old as the outage, and right request IDs would be rejected as from the future.
- **A new group takes its time from wall clocks, not steady ones.** A machine that booted with a wrong clock keeps a wrong steady clock until its next boot.
- **Wall clocks decide within a round trip** only if they are synchronised, or 20 ms at most are at stake. Always taking the safe bound changes `expires_at` at every move, and loses a round trip at each anchoring. Always taking the wall clocks lets a delayed packet hide an error of any size.
- **An offer of holds waits for a majority,** like a call. A target's home that has just been paused would otherwise shift them too little (`MovedHold.DoesNotEndEarlyAtAHomeThatWakesFromAPause`).
- **A reset still spares loaded rows.** Their ends were given in right time, though the group's may have been wrong. Until they have ended, holds go back no further than they have moved ahead since the load.
- **During the upgrade, a home that is outrun by older programs hands its group to one of them.** The design stopped all holds until the upgrade was finished. That would have stopped every write too, once request IDs were ten minutes ahead of the group's time.
- **A paused home mixed bounds from before and after its pause.** This was a wrong guess of the first version, which one seed in about 500 of `wrong-clocks` found: a hold ended 0.15 s early.
  It took an echo later than its decision for proof of a new round trip, but echoes are advanced by the time that they are held. Now a Raft ticket proves that, only the latest packet bounds a clock, and nobody is anchored later than the time was known to be before the round began.
- **A move had two errors,** which stories written to break it found. The target went by the earlier of two votes, and a hold ended 594 ms early when the third member returned; it now goes by the latest.
  And wall clocks decided only when they shortened the shift, so an error of 15 ms added up to 428 ms over 80 moves; they now decide both ways.
- **A rescue drops all anchors,** since the survivor's vote would be a majority by itself.
- **A home's own vote is one reading of its clock.** It read the monotonic clock and then the steady one, and later added the time since the first to the second. A stall between the readings thus counted twice.
  Among three voters that vote is outvoted, but a rescue leaves one: its stamp went ahead, and anchoring then made the lead permanent. In seed 1005 of `lost-servers-return`, loads skipped rows that had 9 to 26 ms left.
  The relabelling by 11 s that came before looked guilty, and was right. Swapping the two readings passes the seed, but leaves the stall out of the latest vote, by which holds are dated.
  Repeating the readings until they were within 200 µs was exact, but had no bound: with a clock that is always slow to read, one `Crowd` story lost its leaders. Now nothing is added to the home's own reading.
  The first story checked only at its end, and with more stalls it passed without the fix. It now tries a load throughout.
- **A demoted member keeps its anchor.** Anchoring it anew while wall clocks are wrong loses a round trip each time. Seed 147 of `brief-jumps` found a hold 2.6 ms late after 19 anchorings with no reboot. It now makes none, and 22 with that fix taken out.

Linux slews its wall clock and its monotonic clock together. The simulator still slows only the monotonic one, which is the harder case: the group's time then falls behind clocks that are right and synchronised.

## How it is checked

The simulator's checker used to excuse every hold once any server's clock had been wrong, and allowed a second in `followed-jumps`. Now no fault of a clock excuses an early end, in any kind of run, but for loaded rows.
The kind `wrong-clocks` adds reboots with wrong clocks, small steps, and pauses of several machines with their clocks. In one run of five no clock is ever synchronised.
The planted bugs `trust-unsynchronised-clocks` and `move-holds-unshifted` show that it catches an early end.

Runs with no synchronised clock used to excuse any lateness after their first reboot. An outage moves the ends of holds, so an expiry time cannot show how long a hold has lasted, and two checks share the work.
The random runs allow a hold to outlast the end that its answer states by 2 s for a move, by an outage too short to be relabelled, and by what slow clocks lost. With relabelling taken out, that fails 5 of 200 such seeds.
After a reboot they do not judge a conditional write that succeeds, which is told no end. And `RebootsWithNoTimeDaemon` goes by the time to live: it allows the time for which most machines were off, plus 2 s for each such outage, and nothing for one machine's reboot.
With the entry of each second taken out too, 16 of its 24 seeds fail. It has no partitions, under which the unmeasured time is known only from the group's own stamps, the very thing to be checked.

| Story | In release 0.4.0 |
|---|---|
| `DoubtfulTime.ClocksThatAreAheadWhenAllStartEndNoHold` | The hold ended an hour early |
| `PowerCutInAJump.LengthensNoHoldIfItOutlastsTheJump` | Late by the jump |
| `DoubtfulTime.APauseBesideADeadMemberLengthensNoLaterHold` | Late by the pause |
| `DoubtfulTime.AHoldEndsOnTimeAfterADriftBesideARebootedMember` | Late by the drift |
| `DoubtfulTime.AHoldEndsOnTimeThoughAllClocksAreSetBackForGood` | No hold ended for an hour |
| `DoubtfulTime.AHoldEndsOnTimeBesideAStartingAndASilentMember` | Read over 100 ms late |

## What is left

Three rules above have since been replaced: [wall clocks no longer decide within 20 ms, and no stray vote dates a hold](holds-gain-every-doubt.md), and [groups keep anchors during the upgrade](anchors-during-an-upgrade.md).
[docs/time.md](../docs/time.md#what-can-still-end-a-hold-early) lists the early ends. Holds also last longer by a pause of most machines, or of one beside a silent member.
A group that is ahead of its wall clocks stays ahead until `reset-time`, where it used to stand still until they caught up. That is on purpose: standing still made every hold late.
