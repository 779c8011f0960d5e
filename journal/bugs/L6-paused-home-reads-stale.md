# L6: a home whose virtual machine was paused with its clock gave a stale read

**Status: fixed.** No answer to a client rests on the lease any more. A home answers a read only once a majority has said, after the read arrived, that it still leads.
A hold is dated and judged only by what the members said of their clocks in that round. It costs every read, and every write of a hold, a round trip between servers. No fix is cheaper, since such a machine has no clock that could tell it of the pause.

*A client now [asks a follower itself](../witnesses.md), so most reads take one round trip again.*

## How it showed

A home was paused with its clocks. Another was elected, and confirmed a write. A read that began after that reached the first home before any word of the election did, and got the old value.

After a pause of 250 ms, too short for an election, that left the wall clock behind, a hold was dated 248 ms early. One that had ended during the pause was still read, and still stood in the way of an insert.

## Cause

The home compared its clock with the end of its lease. By that clock no time had passed. What it knew of the other members' clocks had stood still as well.

## Fix

[`raft/read_index.h`](../../src/raft/read_index.h) has the protocol, which is Raft's ReadIndex. It uses the stamps that appends already carry, and only their order.
Every continuation but a write waits at its home for it: lookups, scans at each home that they cross, fetches, inspections, and the checks of mirrors in clients and relays.
One round is under way at a time, for all the reads that are waiting. It goes to one follower, on its entries if there are any, and to the other as well when the first is late.

The first version refused a read after half of its attempt's time, like any other wait, and so served none at a round trip over 100 ms. A read now waits for as long as the lease is live,
and a fetch is allowed one round trip more (`FarMajority.*`).

Under a steady load, distant servers still refused most reads. A read now outlasted a client's attempt of 200 ms, so the client left the home, and took the late answers for a queue on its link.
A server whose peers are 20 ms away or more now says so to its clients, and they [allow three such round trips](../../src/walk/distance.h) more for each request (`FarServers.*`).

**Holds.** A write that has a time to live, or whose key may be a hold, waits for the same round as a read. The answer carries a member's clock, read after the call began.
If that clock is up to 20 ms ahead of the home's, it is believed. If it is further ahead, either it is wrong or the home has been paused, and the call waits for the third member to decide
([`member_clocks.h`](../../src/home/time/member_clocks.h)). A read of a group that has no holds never waits for that. With the third member down, a hold is dated by the later of the two clocks, and ends by the earlier, as before.

The other users of the lease were read through:

- A write has its result from the log. What it can be told without being logged is a refusal, or that its leaf has changed, and its caller then tries again.
- A mirror trusted no clock before: it answers only after a check that left after the read arrived. The top branch is only a hint.
- A move's target answers an offer from its log. Its agreement beforehand binds nobody.
- Reports, and the answers to a server that is stopping, to a rescue and to a recovering replica, still say "I lead" by the lease. They were not changed here.

The lease stays, to keep a working leader from being deposed.

## Cost

Simulated `onsale` on the `quarter` fleet, whose round trip is 2 ms, for 4 s with seeds 1, 2 and 3. "Before" is 2d7bd97. The simulator does not charge for putting a read in a queue.

| Operations a second | | Lookup p50, ms | Lookup p99, ms | Write p99, ms | Servers' packets for each | Servers' CPU for each, µs |
|---|---|---|---|---|---|---|
| 100,000 | before | 6.8, 3.8, 5.6 | 19, 16, 17 | 23, 21, 21 | 1.04, 1.04, 1.03 | 64, 57, 55 |
| 100,000 | after | 10.9, 10.0, 10.6 | 25, 23, 24 | 24, 22, 21 | 1.05, 1.09, 1.00 | 65, 67, 57 |
| 400,000 | before | 9.4, 9.3, 9.5 | 23, 22, 23 | 27, 25, 27 | 0.36, 0.37, 0.35 | 24, 23, 21 |
| 400,000 | after | 14.4, 14.0, 14.4 | 31, 29, 30 | 28, 26, 27 | 0.37, 0.38, 0.36 | 25, 24, 22 |

There were no errors. At 400,000, seed 1 now has one second whose p99 is over the limit of 50 ms. [A surge is spread later](S1-a-surge-is-spread-late.md) as well.

- **Holds.** Taking, extending, confirming or releasing a hold takes two round trips between servers in place of one. While one follower's clock is over 20 ms ahead of the other two, those calls, and the reads of a group with holds, take one more, to the furthest member. If the other follower dies then, they wait for a second.
- **Availability.** A home that is cut off stops answering at once, and not 270 ms later. A client waits four round trips longer before it leaves a silent relay.
- **Distant servers.** A client waits three of their round trips longer, 810 ms at most, before it leaves one that hangs. An older client does not allow for them.
- **Protocol.** An append has a new flag, which asks for a reply that does not wait for the disk. An older follower ignores it, and confirms up to 15 ms later. No feature level is needed. A home that runs an older program still trusts its lease.

## Tests

- `FrozenHome.*`: with the confirmation switched off, a lookup, a scan, a mirror's check, a fetch and a read behind an earlier reply all failed. The first is the original reproduction's schedule, and that passes too. The sixth, of a frozen client, passes either way.
- `BrieflyFrozenHome.*`: without the wait for the members' clocks, holds were dated 248, 58 and 13 ms early, and an ended one was read and refused an insert, whichever member answered first. The first replaces the expected failure `FrozenHome.DatesAHoldByTheRightTime`, with no allowance where that had 20 ms.
- `Confirmation.*` in `raft_test`, and reads in a third of the runs of `Chaos`.
- The simulator has a new fault, a pause in which the clocks stop. With the confirmation off, 1 seed of 400 broke linearizability. That is too few to list `--plant trust-lease` among the bugs that CI must catch.

## Replaced tests

- `StaleReadStory.OnlyAWriteThatHasBeenAppliedIsSent`, `ALoadThatBeginsInAnotherLeafIsSent` and `AMirrorThatIsMadeOverALoggedSealEndsWithIt` kept an entry uncommitted by holding back all replication, and expected reads to be answered meanwhile. That is the bug. They now hang the disks, and also check that the entry is logged and uncommitted throughout.
- `RelayedCrowd.*` counted over 50 checks in 500 ms, to show that the relay was in use before the fault. A relay's own check now takes two round trips in place of one, and 44 to 51 are counted. In the same 500 ms the story now shows
  that each of the 444 reads was answered from its holder's copy, and that the relay brought the home a check of that copy while the read waited. Where the clients hold the copies it still asks for 50 too. The schedule, the fault and the limits are the original ones.
- For two tests of `Plan`, see [S1](S1-a-surge-is-spread-late.md).

## Attempt to break it

- **Stale reads: none found.** A home was frozen during a transfer, at steps of a change of members, at the promotion of a demoted member, until repair had replaced it, while its keys moved away,
  and while a follower that could reach only it restarted, with its disk or without. Lookups under three policies and two conditional writes then reached it first. All 140 histories were right. On 2d7bd97, 43 of 56 were wrong.
- **By reading.** Stamps rise within a term whatever the clock does, and a follower forgets them with the term. No write gets a result, or a *no*, without the log. A stale report, or answer to a stopping server or a rescue, is no worse than a delayed one.
  An empty replica that hears "I lead" does not wait for the servers that its directory names. That could matter only with a replaced machine that had been one of two voters, and a second lost disk, which [is not promised](../../docs/failures.md#a-machine-that-was-replaced-at-its-address). It was not run.
- **Distant servers: confirmed and fixed,** as told above. At a round trip of 120 ms, 131 of 200 reads under one policy failed, and none on 2d7bd97. Now none does under any policy, from 80 to 240 ms, with the client near or far.
  If the network slows down suddenly, the servers count as congested for a while, and a client that makes 40 reads a second still has many refused. On real processes at 120 ms, 429 of 706 reads under the `ship` policy had been refused. Now none of 1,403 was, nor any under another policy.
- **Holds: confirmed and fixed,** as told above.
- **Replaced tests.** The three of `StaleReadStory` are as strict: in each, one entry was seen to stay uncommitted while the mirror was made. `RelayedCrowd.*` had been given twice the time for its count, and is now as told above. It fails for 2 world seeds of 20, on its unchanged rule that no reader goes past the relay.

The allowance for distant servers was reviewed by reading only. It changes timeouts alone, is bounded, and never passes a call's deadline. It rested on the distance to a server's *nearest* peer, so a client got none if the home had a near peer while its group's majority was far.
A story confirmed that: at a round trip of 200 ms, 31 to 117 of 200 reads failed under each policy. A server now states its distance to the farthest majority among the groups that it leads, and none fails (`FarFromItsMajority.*`).

The tightened `RelayedCrowd.*` was read too. It has its first time limits again. It counts checks only where clients hold the copies, but in both cases requires a check during every read, which the original did not.

A tester of the later fixes paused a home with its clocks 40 times. No hold was dated early, or read over 37 ms late; on 2d7bd97, 9 of 24 were early. With a member down, ended holds showed for up to 288 ms. With a far majority none of 8,000 calls was refused, against 212 of 4,000 before.
