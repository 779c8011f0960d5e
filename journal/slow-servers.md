# One slow disk, machine or network

**The problem.** Raft commits on two followers' syncs, so a leader's slow log costs a write little. But its reads of
cold nodes wait for that disk, its checkpoints fall behind until writes are refused, and on a starved machine everything waits. Nothing took a group from such a leader.

| Option, by argument | |
|---|---|
| The planner moves leaders, by reports | Needs the planner, which may be on the slow machine, and changes the directory for what may pass in seconds |
| A leader compares its commit times with its followers' | An overloaded leader looks slow too, and overload follows the group wherever it goes |
| **A server measures its own waiting, apart from its work** | Chosen: [`control/slow_server_detector.h`](../src/control/slow_server_detector.h) |

Twenty times a second a server notes how long its disk is taking and, unless it has used half a core, how late it woke. If a quarter of the last 40 reach 20 ms,
and stay so for 0.6 s, it hands each group to a member that waits a quarter as long. A healthy server sends nothing for this.

In the simulator (`slow_server_test.cc`; 2 ms round trip), with a disk that takes 40 to 120 ms or a turn only every 80 ms, the home has moved within 2 s, and
no call then takes 20 ms. It returns within 6 s of the disk's mending.

## What tests found

- **The age of the write in flight is not enough.** A [spare](cold-servers.md#spares) syncs less often, so on an equally slow disk it looked quicker. The last sync's length counts too.
- **When all disks slowed at once, the first to notice handed over.** Hence the 0.6 s. And a disk that nobody reads looks quick, so one that was slow in the last minute is no heir.
- **A slow server handed a group to the member that was being drained,** which handed it back, for ever (seeds 104, 283 and 408). Heirs must be wanted members.
- **The story of a crowd after a restart had passed by luck**: it failed for 16 of 30 seeds, with spares off too, when a group was returned to its wanted leader in the middle of the surge.
  A server that is using all its core now puts that off, for up to 32 s.
- **On a crowded machine nobody was fit to take over.** Each peer had waited 20 ms at some time in every minute, so a disk that took 200 ms kept its groups for two minutes. An heir is now judged by the worst that it has lately reported, which must be a quarter of the leader's wait. So a group still cannot go round.
- **A bad spell that had ended [still caused a hand-over](rare-moves.md#coming-to-rest),** and the followers of a saturated leader [took themselves for slow](shared-leads.md#what-the-stories-found).

## A slow network

With 30 ms added to all that one of 15 machines sent, the writes' p99 stayed at 82 to 97 ms: its turns were short and its disk was quick, so nothing noticed.

| Option, by argument | |
|---|---|
| A leader times its quorum | Once it leads nothing it measures nothing, and gets its groups back |
| Pings between fellows | Packets for every idle server |
| The kernel's round trip for each socket | Not in the simulator, and delayed acknowledgements blur it |
| **Echo the clock stamp that servers' packets already carry** (692de39) | Eight bytes or so, and followers measure too |

A server takes its shortest round trip to any fellow, less the shortest that any of them reports. So one slow fellow does not count, nor a cluster whose members are all far apart. Beyond 8 ms that is a wait like the others. It is also added
to the lag by which relays and carriers are chosen. [The fleet's figures](measurements/figures-of-0.2.0-on-a-fleet.md#faults) are with it.

**It may have misfired on a saturated machine.** The outside check, with nine servers and their clients on 12 cores, saw 44 hand-overs in a minute of overload, where the code before had none. Packets wait in the socket of a busy loop, and that looks like
a slow network. So a loop that is over 75% busy no longer counts it (2ddf333). On 50 separate machines, a surge to 6M a second had caused no hand-over even before that.

## What remains

A machine that stalls for less than a quarter of the time is not noticed. One that is quick only while it leads nothing gets its groups back, at intervals that double up to 32 s.

## Commits

544767f built it, and 092b4e3 tests it on real processes. The other options were not built, and so not measured.

## A long turn is not a slow disk

`Crowd.ThatHasWaitedOutARestart...` failed on 11 of 120 seeds, and in 39 a server handed groups over, though all three were alike and only overworked.
A busy loop gives the disk its work, and hears from it, only between turns, so its long turns were counted as the disk's. One turn's length is now taken off that wait.
None of the 120 seeds has a hand-over or fails. A slow disk under a loop with short turns is judged as before.
