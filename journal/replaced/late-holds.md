# Holds that were seen after their end

**Decision.** A home vouches for no hold that has ended by its own clock. It gives that clock up only when a round trip
*proves* it to be ahead of another member's, which no delay and no pause can do falsely. Erasing still goes by a time that a
majority's clocks have reached, so one fast clock ends nothing. Between the two times, operations on the hold wait.
The simulator now holds every answer against its hold's expiry time.
The code is [`home/member_clocks.h`](../../src/home/time/member_clocks.h).

## The problem

A check from outside read and extended a hold over a second after its end, and saw two more reads that were 106 and 179 ms late under packet loss. All
clocks were right. Both had one cause: the home asked "has this hold ended?" of a time that is built to be a *lower* bound.

- **After a pause** of over a second, the home takes a turn before it has read its sockets. It has heard from nobody lately, so the majority's time is
  "unknown", which is zero, and is kept for 5 ms. A heartbeat renews the lease in less than that. The group's logged time is from before the pause, so
  nothing looks overdue. The home's own clock was consulted only once the group's time was 25 ms past the hold's end, or for a write, only if the hold had ended under 250 ms ago.
- **Under loss** a packet that is sent again arrives with its first stamp, and is taken to be fresh. The lease tolerates a round trip of 270 ms, and the
  reads' rule tolerated 75. Leases on leaves were timed by the same lagging time, so clients read late with no packet at all. The two reads themselves left no trace; a delay of
  180 ms on the followers' packets gives the same symptom under five of the six policies.

Copies and relays' shared reads need a check that is sent after the read began, and a check goes through the same test as a read. So they needed nothing.

## Options

| Option | Why not |
|---|---|
| Do not cache "unknown" | Mends the one schedule. A stale reading is as wrong as none, and looks fresh |
| Wait whenever the own clock says that the hold has ended | A home whose clock is a year fast would refuse every hold, and one wrong clock must do no harm |
| Bound a reading's age by the lease's last round trip | The packet that renewed the lease need not be the last one read, if links are replaced or packets overtake |
| **Believe the own clock until it is proved fast** | |

The proof was on the wire already. Each packet between servers carries the sender's clock, and an echo of the receiver's that is used to measure round trips. When
the sender read its clock, the receiver's had passed the echo. So echo minus stamp is a lower bound on how far the receiver is ahead, and delays only lower it. It needs no new field, and works
beside older programs.

The home takes its largest lead over any member that it has heard within a second. The smallest would be more exact when a follower is slow. But a member that died just before the home's clock
jumped would then vouch for that clock for a second, and holds would be refused meanwhile. So with one slow clock the home falls back on the majority's time, as it always did.

Two siblings went with it. A write was judged by one reading of the clocks and could be stamped with the next; now the reading changes only between operations. And a hold that was still in the log was timed by
the monotonic clock, which may run 10% slow; it now goes by its expiry time, which is less code.

## Figures

| | Before | After |
|---|---|---|
| Real processes: a pause of 1.5 s, with one member dead. Tries in which the hold was read or extended 1.25 s late | 12 of 16 | 0 of 16 |
| `LateHold.*`, three stories under six policies. Failed | 17 of 18 | 0 |
| Random seeds that the new check fails | 1 of 400 (a scan, 119 ms late) | 0 of 1,200 |

## Wrong guesses

- The first story of the pause passed on the old code. The simulator hands a waking process its packets before its first turn, and a real one may take the turn first. The story now holds them back for 20 µs.
  Random pauses still wake in the kind order, so the seeds find lateness from delay, and the stories that from a pause.
- An [earlier fix](../bugs/bugs-found.md#starved-servers-showed-holds-too-long) said that a home cannot tell lag from a fast clock of its own. It cannot from one-way stamps. It can from a round trip.
- Three of 64,000 later seeds found holds 12, 50 and 864 ms late, which looked like a gap in this design. In each, a machine that had replaced a server at its address had a slow clock,
  and a second member was down or cut off. Two clocks that disagree end nothing, as [promise 7](../../docs/guarantees.md#7-a-hold-ends-once-and-not-early) says. The mistake was the simulator's: it did not
  count a replacement's clock as a server's, and so held those runs to the promise for right clocks.
